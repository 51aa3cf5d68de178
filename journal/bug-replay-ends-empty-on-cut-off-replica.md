# A cut-off replica ends the replay of a removed intersection before its first result

**Found by** a tester model, on real processes.

**Symptom.** An intersection was added and removed while one node was cut off from its peers. That node answered a replay with none of 122 outcomes
and a final chunk. `polefuse subscribe --from` printed nothing and reported the removal, although the other replicas had all outcomes.

**Cause.** A replay ended if the site file listed the intersection as removed and the replica's newest frame lacked it. That frame preceded the addition.
The client took the end of one stream as final.

**Fix.** A replay ends at a frame whose decided epoch lists the intersection as removed. A replica that has not reached one waits.
The client accepts an early end only after it has tried every replica from the same frame.

**Cost.** The end of such a replay takes two more requests, and 3 s more for each replica that does not answer. A replica states epochs only for the frames that it has
streamed since its start, and only the newest three. A replay that starts after the removal but before those frames reads on to them.

**Tests.** The first two in `tests/client/test_removed_intersections.py`.
