# A takeover on slow disks was late in a radio spike

**Found by** a model, in virtual time: see [commits beside an owner that stalls](stalled-owners.md#slow-disks).

**Cause.** The two steps of a takeover write the two promises in turn, and the votes follow. From a close at 115 ms, three writes of 25 ms do not fit.

**Fix.** A standby does both steps at once if its last 16 votes each took over 20 ms, it has no queue, the members are near, and no proposal has arrived. Any round is safe at any time, and both proofs are still written.

Late frames at three instants, with uploads that take 110 ms:

| Fault | 25 ms, before | After | 40 ms, before | After |
|---|--:|--:|--:|--:|
| The owner is killed | 6 | 0 | 7 | 1 |
| The owner cannot receive | 9 | 0 | 15 | 8 |
| The standby cannot receive | 0 | 0 | 2 | 2 |
| The link between those two is cut | 0 | 0 | 6 | 6 |

**Cost.** The slowest frame of the last case takes 323 instead of 269 ms. If the third member has just failed and the owner is also slow, the standby now preempts it.

**What failed.** Asking the owner too made six frames late beside a standby that could not receive. The measured work of a frame is a poor sign of slow disks, since it also includes long fusions.
With three slow writes and no limit on queues, a half-loaded group took its queues for slow disks, and had 94 late frames instead of 59.

**Test.** `test_takeover_in_a_radio_spike_with_slow_writes_is_on_time`. With writes of 40 ms, other instants remain an expected failure.

## The distant last member (open)

With the last member as the standby at 60 ms, 1 of 60 runs with radio spikes had a late frame, of 251 ms. We tried the single step for that member too, to save a write.
Then 54 of the 60 runs had late frames, of up to 632 ms. A distant standby starts before the owner's proposal is due, so its own promise preempts a healthy owner.
