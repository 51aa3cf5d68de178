# Live streams skip frames on starved servers

A cluster test showed it once, [on one core beside 14 busy loops](failures-under-load.md) (K64). **It is open.** The test is `test_kill_beside_starved_survivors_skips_no_frame`.

**Reproduction.** In virtual time, six sectors ran on three workers that were about 30% busy. All three then lost a share of their CPU time, and one was killed 2 s later. Of the next 240 frames:

| Stolen | Skipped | Late | Slowest, ms |
|---|--:|--:|--:|
| 60% | 0 | 31 | 896 |
| 70% | 0 | 58 | 788 |
| 80% | 0 | 167 | 1,155 |
| 90% | 191 | 44 | 2,526 |

So it takes about three times more work than the survivors have time for, where the deadline is lost anyway.

**Cause.** A stream is in frame order, and skips a frame that is unknown after 800 ms. Such frames are filled with abstains 2 s or more after their capture, and read as those. The client yields a `Gap`.

**Why it stays.** No change of the stream was built. One that waited for those abstains would hold back every later frame for as long, and so would make timely results late after each outage.
Only cheaper abstains move the limit.
