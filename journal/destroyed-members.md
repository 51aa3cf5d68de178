# The vote of a destroyed member

**Problem.** A destroyed member counted as an empty disk that always votes. That is right while it is the group's one lost disk. Once its replacement has the history, a second disk may be lost, and the implied vote then completed a quorum of three replicas that all lacked the frame: 947 delivered frames reread as `outage`. The Spin model allowed the second loss only after all members had caught up, and the schedule generator never allowed it.

| Option | Outcome |
|---|---|
| Expire the vote when the replacement is complete | The survivors may not know that: one has lost its disk and the other lags. |
| Require heartbeats from all members of the newest epoch | It passed 300 seeds, but a heartbeat can be old, and the survivors may not know the newest epoch. |
| The successors cast the vote in the round itself | Chosen. The existing rules (no vote on a known frame, round timeout) then apply unchanged. |

A seal now records the members of its epoch, so that a survivor that sealed and then lagged still knows them. The fence no longer counts a destroyed member as a report; it uses the clock bound, which takes 1.3 s longer.

With both exclusions removed, Spin (`epochs/without_successor_votes`) and the generator each find the old fault.
