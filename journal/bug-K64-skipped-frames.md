# Live streams skipped frames that were decided late

A cluster test showed it once, [on one core beside 14 busy loops](failures-under-load.md) (K64). At 13,500 intersections, 10,975 outcomes were never streamed beside a starved survivor.

**Cause.** One sequence fed both the subscribers and the replica's plans. It skipped a frame that was unknown after 800 ms, because the later frames needed their plans. Such frames were filled only 2 s after their capture.
The client also dropped all but five frames of a burst, however fast its consumer was. An earlier attempt had given up, since waiting for that fill would make timely results late after each outage.

**Fix.** The plans still skip, but subscribers get a sequence of their own, from `replication/publication.py`. It holds the later frames, and the members fill the gap at once, so the fill ends before the first new result.
The client keeps each frame for 250 ms before it skips any. A stream now skips only:

- a gap that began over 10 s ago, or whose frames are lost or need a member that is down,
- frames that a healthy peer has streamed, while this replica was cut off,
- a frame that is still undecided when a later, timely one is 800 ms old.

**In virtual time,** six sectors ran on three workers, with four seeds per row. The counts are the skipped frames of 2,400, or of 1,920 for the pause. Up to 25 of them had been saved as results.

| Fault | Before | After |
|---|--:|--:|
| A kill, and both survivors lose 80% of their time | 57 | 1 |
| The same with 90% | 659 | 0 |
| The same with 95% | 1,175 | 0 |
| A kill, and one survivor loses 95% | 978 | 0 |
| Two nodes pause for 3 s | 577 | 0 |

**With real processes** and 150 intersections, a node was killed while both others lost 92% of their cores for 6 s. The versions alternated twice: 75 and 1,800 of 21,000 outcomes were never streamed before, and none after.
The timely results were 10,896 and 10,416 before, and 10,946 and 10,565 after. A pause of two nodes for 6 s had skipped 8,250 outcomes. It skipped none in two runs of three, and 225 in the third, where no server's feed had a gap.

**Cost.** The frames behind a gap are later than before: the slowest took 2.1 and 1.1 s in those runs, against 1.1 and 1.4 s. Publishing a gap takes CPU time while the servers recover.
Virtual time charges each such frame as much as a result with its plan, and there up to 17% fewer timely results surround the fault. With a tenth of that charge the loss was at most 2%.

**What failed.**

- Skipping whatever a peer knows left gaps on real servers, where the peer had only just filled them. A peer that has warmed up since then has not streamed them on time, so the replica fetches them.
- Publishing a gap in one step stalled an overloaded worker for so long that it took itself for paused, and saved the overload as an `outage`. It now publishes eight frames per timer.
- The usual turns of 1 s between the members made three timely frames late, when the first member had not yet learned that frames were waiting.
- A `DecisionRequest` returned a range only for its first frame. It now does for any.

**Tests.** `tests/replication/test_publication.py`, `test_kill_beside_starved_survivors_skips_no_frame` and `test_prompt_consumer_gets_all_frames_of_a_burst`. The fault schedules check the order and the values of all publications.
