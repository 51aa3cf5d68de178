# A severe overload makes every outcome late (K26, K4)

**Open.** `test_first_seconds_of_an_overload_are_on_time` and `test_lasting_overload_of_twice_the_capacity_gives_abstains_on_time` in
`tests/known_issues/test_deadline.py`, and `test_saturated_group_completes_a_change_of_members` in `test_stops.py`, show it.

**Found by** the project's [benchmarks](load-shedding.md), and by a tester model on real processes (`known-26-overload-collapse`). Three nodes
shared a core that met 1/1.5 of their demand, and 2,500 of 2,500 outcomes were late. K4 is the same state in the register schedules: a
fourth replica joins a saturated core, and the change never ends, because it needs decided frames.

**Cause.** Every frame needs its own round, and a late one costs more. A frame that is decided over 800 ms late names no usable owner, so
later frames take two phases. From 600 to 700 ms all three members start rounds for the same frames, and preempt each other. In K4 they send
about 40 `Prepare` and 20 `Reject` messages a second, and deliver 1 to 3% of the frames. An undecided frame blocks the stream for 800 ms, so
even a punctual decision after it names its owner too late.

## Attempts

None was kept. The cells for `SharedWorkers` are the percentage of results and the late frames of 300, from 4 s after the load rose.

| Attempt | Cost factor 2 | 2.6 | 3 | K4: frames of 600 | Real processes |
|---|---|---|---|---|---|
| None | 72, 0 | 30, 2 | 0, 300 | 4 to 19 | All late |
| Early abstains: votes up to 300 ms before capture, which is the fence's whole margin, and three shed frames per write | 75, 0 | 17, 16 | 0, 300 | | All late, at a median of 2 to 3 s |
| The same, and shed all frames after any decision that left no time for a takeover | 28, 0 | 11, 1 | 0, 300 | | |
| Leave late frames to a member of higher priority that has started a round in the last second | | | | 2 to 25 | |
| Start no round while an own one is over 300 ms old | | | | 14 to 92 | |
| The last two together | 70, 0 | 24, 10 | 0, 300 | 104 to 141; no change ended | All late or missing |

Early abstains do not help once frames have no owner, and the onset gets there first. The third row also made workers abstain in 23%
of the first 4 s at a cost factor of 1.5, where they had served every frame.

## What is left to try

At a cost factor of 3, even one-phase abstains fill the workers, so no timing rule is enough. A range of frames must share one round:

1. One member, chosen as in the last row, prepares all frames from the oldest undecided one to the newest that may be voted on.
2. It proposes one `overload` abstain without a plan for the range, which names it as the next owner.
3. It repeats that at the owner's ballot, three frames at a time, until its queues have drained.

The acceptors already vote on ranges. But `Learner.advance_stream`, `TakeoverScheduler` and the owner's ballot look spans up by their first
frame, and the seals of a change need single owned frames. Step 3 needs the earlier votes, and a new check of the fence in `spec/`.
