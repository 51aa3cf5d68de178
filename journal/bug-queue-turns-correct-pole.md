# A queue was matched with moving traffic, and its pole was turned by 93°

**Found by** a developer model, with the script of [healthy-poles-recalibrated](bug-healthy-poles-recalibrated.md). Another model captured calibration's state in the 2 of 6 runs that failed.

**Cause.** The samples gave a standing object and one of unknown velocity the same velocity, 0. The review then used the other pole's velocity.
A turn put a queue on another approach's moving lane, and each car that passed through it counted as a shared road user. Unmatched standing cars did not count against the turn.
Starved cores were a wrong guess. In virtual time, 5 of 12 runs failed, which differed only in noise and in the phase of the traffic.

**Fix.** A sample records which objects are known to stand. In the review, they match none that is faster than 3 m/s.

**Failed attempts.** The first version took any slot's velocity as known, counted no match of a standing object, and also applied to the replay.
It reduced the sites with a turned pole from 10 to 0 of 12, with two lanes per approach. But a mirrored pole was not excluded in time, and two poles that were 1.5 s late were reported too late.
A limit on the velocity variance restored the first result, and counting slow matches again restored the second. The 12 sites and the script were not run on the final version.

**Cost.** 64 bytes per sample. Accuracy and CPU time were not measured.

**Test.** `tests/fusion/test_queues.py`. Two of its 3 seeds fail without the fix.
