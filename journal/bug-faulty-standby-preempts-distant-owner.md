# A faulty standby makes a distant owner late

**Found by** a tester model, on real processes with round trips of 10, 40 and 40 ms, or 10, 60 and 60, and a small budget.

**How it showed.** While the near standby's disk was stalled, up to 30 of 30 frames took 270 to 330 ms. A pause of that standby, or a loss of its inbound messages, made one or two frames late.

**Cause.** Step 1 of a takeover is harmless only while the standby can vote. Otherwise, a Prepare that reaches the third member before the owner's Accept costs the owner both phases across the long link.
The standby's schedule left the owner the time for the standby's own relay. A small budget sends uploads to all three replicas, and the owner then also waits for the distant one, 15 to 25 ms longer.
So the Prepare came first in every frame that closed at its last batch.

**Fix.**

- The last close and the start of a takeover both allow for the slowest relay.
- With `pair` routing, a third replica gets no uploads if that would bring the last close forward by over 10 ms.
- A distant standby starts no takeover while a vote of its own has waited 50 ms for the disk, or its writes fail. The margin of the race is only half a frame's work, which a busy owner can exceed.

**Options.** Accuracy, and abstains of 1,120 outcomes, in virtual time. Each cell is the mean of six seeds, with 8 intersections at 0.1 Mbit/s and round trips of 10, 60 and 60 ms.

| | No fault | Spikes 10% of the time | Primary and standby paused in turn | Both |
|---|---|---|---|---|
| Before | 94.7, 28 | 92.9, 71 | 94.2, 54 | 92.6, 73 |
| An earlier close, with three receivers | 86.1, 53 | 88.3, 104 | 89.2, 83 | 90.0, 95 |
| The near pair as receivers (chosen) | 93.8, 7 | 93.2, 55 | 93.0, 46 | 92.4, 72 |

At 10, 40 and 40 ms, all three are within 0.8 points, and the median latency fell from 152 to 137 ms.

Rejected on paper: the third member could answer a preempted Accept with a promise for the owner's next ballot. That saves one of two round trips, and still ends at 256 ms.

**Cost.** About one point of accuracy in the table. `spread` routing beside a distant third zone takes its second row. No format changed.

**Tests.** `tests/simulation/test_faulty_standby.py`.
