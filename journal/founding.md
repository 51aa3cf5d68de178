# Who may start a sector's history

**Problem.** A sector was founded when its three members all had empty disks and knew of no peer with
data. A scripted schedule showed the gap: a revision replaces two members, the third loses its disk, and
the three reach each other before any old member. They decide all past frames again, as an outage.
Three new members need no lost disk at all. `polefuse site` moves one member at a time, but a hand edit
does not, and neither does a node that skips revisions.

## Options

Three empty nodes have no information except the site file, so the fix has to be in that file.

| Option | Outcome |
|---|---|
| A replica refuses a target that differs from its epoch in two members | The replicas that found the second history have no epoch to compare with |
| A node refuses such a revision | The same, and a node that was down must be able to skip revisions |
| Only revision 1 of a sector may be founded | A budget change before the third node first starts would block the sector for ever, and a hand edit need not raise the revision |
| Ask every node of the site | The old members may be removed from the file, and any dead node would block a new sector |
| An explicit bootstrap command | One more step for every site and every added sector |
| The file names the founders for good | Unsafe when the sector later returns to them |
| **The file names the founders until the first move** | Chosen |

A file whose `founders` differ from its `replicas` is refused, so a series of hand edits cannot carry the
key along until it matches again. Without the rule, Spin finds the second history after 3.3 million
states, and the scripted schedule finds it too.

We expected this rule to make "unanimous founding" redundant, and removed its planted bug. With that bug,
1 of 2,500 schedules still gave two answers, so both stay.

## A second way to a second answer

Asking what else a revision of several members allows gave another one. A, B and C hand over to D, E and
F, retire, and their directories are deleted. A later revision names A, B and C again. They learn the
epochs, are cut off before they have the history, and are the three voters of the first epoch: they fill
it as an outage. The assumptions excluded this, since a rejoining member counts as a lost disk, but
no disk had failed.

| Option | Outcome |
|---|---|
| A joining member casts no vote | They are full members again before they have the history |
| Change the epoch only after the copy | Replacing a dead node would take hours instead of 2 s |
| **An outage fill needs reports from two members of every later epoch** | Chosen |

A member retires only after all three of a later epoch have stored its frames, so one of any two still
has them. While a frame is undecided nobody retires, so the rule costs no liveness under a single fault.
About one random schedule in 15 now replaces two or three members at once, up to twice.

## The first second

A new sector took over the eight frames before its founding, since they were still live. On real
processes, 2 to 6 of the first frames of each of six sectors were late.

| Attempt | Slowest first delivery |
|---|---|
| Decide those frames, but do not stream them | 441 ms in 200 simulated foundings, 4 of them late. All three members compete for eight overdue frames, take that for congestion, and suspend takeovers. |
| Take over no frame captured before the replica learned the epoch | 219 ms in the same 200, but 252 to 265 ms in about 1 of 1,000 single-fault schedules. A standby had founded just before a capture and the primary just after, so the first frame waited for the standby's turn. |
| **Standbys also leave the next 300 ms to the primary** | Those pass. No frame of six real sectors took over 200 ms. |
