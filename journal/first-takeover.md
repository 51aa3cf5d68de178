# A standby's first fusion

## Problem

The first frames after a failure are the latest ones, and a zone loss makes every worker take over several shards at once.
A standby's first fusion of 50 intersections took 33 to 43 ms of CPU time, and its later ones 7 to 13. We had blamed cold caches
and the resumption from the decided outcome.

## Method

A hook in real workers logged the thread's CPU time and page faults for each proposal, and for each Python call of the first two.
The host was a busy Xeon VM, so the counts are more reliable than the times.

## Causes

| Cause | Cost | Change |
|---|---|---|
| The decoder's tables were built in the first frame. The warm-up keeps its bundles by hash, and a built-in copy displaced the site's own object. | 12 to 20 ms and 130 to 330 page faults, once per worker | The site's object is the one that is warmed up. A bundle of a rollout builds its tables in the thread that loads it. |
| The slot pools, the calibration's records and the coverage trails had never been written. | 1,760 to 3,200 page faults in the first fusion, and up to 1,300 in the second | A thread populates the used third of the pools, and the other arrays, when a replica starts. |

With the second change alone, a first fusion had 80 to 810 page faults. With both, it had 100 to 340, and took 23 to 24 ms.
What remains is the resumption, which unpacks two outcomes and seeds the slots, and a first plan.

A standby now holds about 18 MiB more per shard of 50 intersections. It needed that memory after a takeover anyway.
The pipeline of a changed layout is still created, and touched, in its first frame.
