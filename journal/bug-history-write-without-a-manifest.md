# A result reads 410 although the third disk had written it

**Open. Found by** compound schedule 556001359, one of 12,000, after saturated workers were added to the schedules. It has not been shown on real processes.

Nodes 0 and 1 saved the proofs of a frame at 7.51 s, and node 2 synced it to a history file at 7.68 s. Node 2 was then paused, and all three lost power. Node 1 returned with an older snapshot, and node 0 was destroyed.

Two lost disks are beyond the promise. The checker reports it because it takes any sync before the frame was served for a vote, and an early decision is served later than usual. Its own rule for history files excuses one that no manifest lists yet,
which we take to be this case. We left the checker as it is, since the bytes were on a disk and a recovery could use them. No fix was tried.

**Test.** `test_result_that_only_the_third_disk_holds_is_recovered`, expected to fail.
