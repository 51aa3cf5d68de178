# Each plan names its settings

**Problem.** Two members can serve past the start of an epoch that they [have missed or forgotten](bug-epoch-learned-late.md). A member that knew the epoch dropped their
plans, so replicas disagreed on what was decided. 8 of 2,000 register schedules from seed 41000000 failed by that.

**What cannot be fixed.** Take a run in which C is cut off, A and B decide an epoch, B loses its disk, and A is cut off. B and C have the same state as in a run without
a change, in which they must serve. So they serve with the old settings, unless every change waits for all three members. We keep changes with a member down.
A lower budget still applies at once if the two have the site file, which every member that has sealed does.

| Option | Outcome |
|---|---|
| Three seals for every epoch | Tried earlier. Changes wait for a dead member, and joint rounds still use the old settings. |
| Put all settings into the values, and seal only changes of members | Readers, outage outcomes and the grant ledger would still need to agree on the first frame of a layout. Not built. |
| Deliver every plan, and change nothing else | Tried earlier. It passes the schedules, but a takeover can adopt an old plan among new ones. |
| **Apply every plan with the settings that it names, and keep plans of two epochs apart** | Chosen. |

We modelled it first, in `spec/models/settings.pml`, with the property that all plans for one frame use the same settings. The pause alone failed it in six ways:

| Counterexample | Rule |
|---|---|
| A value names an owner that lacks the epoch of its own plan. | Revision and seal extend three frames further. |
| A member that knows the epoch is named by an old value, and proposes a new plan among old ones. | Learning such a value pauses it. |
| A paused owner's proposal is accepted by the third member. | A paused owner proposes nothing. |
| A member loses its disk, and with it its pause. | Its fence covers its peers' pauses. |
| It loses its disk first, and learns the epoch after its fence. | The pause covers the frames that its peers reported. |
| The two decide the forgotten revision again, and then agree with the third on the last planned frame only. | Proposer and acceptor also compare the revision of the frame itself. |

We had expected the first, second and fourth. The model found the third and fifth. It lacked the sixth, until a schedule (seed 27100877) showed two epochs with one revision.
The last three could overlap old and new grants under the previous rule too.
Our first version of the fourth spread every pause to all members, which would have let one lagging replica stop its sector.

**Costs.** A sealed frame must be decided within 900 ms instead of 1,200, or later frames wait for it. The pause of 1 to 4 s remains.

**Checkers.** `check_agreement` and `check_plans` had compared with the decided epoch, which the two members cannot know. They now use the revision that the value names,
and `check_plans` covers all six planned frames instead of the last. `check_revisions` keeps the old comparison until the first restart, and forbids
a return to older settings unless a disk has lost data.
