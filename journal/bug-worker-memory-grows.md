# Map readers and changes of poles took a worker's memory

A tester model found both on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `limits/map-readers-exhaust-memory`: 48 MB for each slow reader of `/v1/map` | Each request read and decoded the sector's file, and wrote it as one buffer. | Requests share the cache of the other map endpoint, one of them loads a file, and the response is sent in slices. | `tests/maps/test_slow_readers.py` |
| `limits/pole-changes-retain-memory`: 500 MB more after 12 changes | The calibration's monitor held a bound method of its owner. That cycle kept the whole replaced fusion until a full collection. | The callback holds a weak proxy. | `tests/sector/test_replaced_pipelines.py` |

**Cost.** Requests for a map that no disk of the node has now ask the peers in turn, and not at once. A response has two writes per intersection instead of one per sector.

**Limit.** The cache holds 16 sectors. A slow reader keeps its current sector's copy after that is evicted, so on a larger site, readers that start at different times can still hold one copy each.

**The second fix is not enough.** The map readers' script now gives 50 MB instead of 4,850. That of the changes still fails: the workers grew by 130, 360 and 300 MB, against 500, 430 and 100.
Over 30 changes, the growth stopped at about 800 MB after 15. In virtual time, no garbage remains and nothing large stays allocated, so the rest may be free heap, which a worker now trims only every 5 minutes.
After a wait of 200 s instead of 25, the growth was 50, 280 and 50 MB, which supports that only in part. A trim after each replacement was not tried.
