# A change of one pole made the other intersections late

**Found by** a tester model (`limits/pole-change-late-in-large-sector`): in a sector of 2,048 intersections, one `move-pole` made 8 to 10 frames late, by up to 0.7 s.

**Cause.** The first frame of the new epoch built a whole pipeline, copied the coverage maps one intersection at a time, computed a motion for every object of the sector, and freed the old pipeline.
A standby did all that within its first takeover, however long ago the change was. That is not only a matter of large sectors: at the default of 50 intersections it added 50 to 100 ms per shard,
and `set-bundle` or `adopt-corrections` changes all shards of a worker at once.

**Fix.** A target arrives over 2 s before its epoch. Each replica now builds the pipeline in a thread and makes its memory resident, and a standby switches when the epoch's first frame is decided.
A build only saves time. If none has ended, the frame constructs the same pipeline, so the outcomes are the same. While a member is down, a new pose applies without an epoch; that now waits for the build.

The table has the CPU time of the two slowest steps of a change, under a profiler in virtual time, on a busy VM. Each row includes those above it.

| ms | 50 intersections | 1,980, with one pole each |
|---|---|---|
| A usual frame | 7 | 16 |
| Before | 28 and 36 to 38; 67 and 42 in one run | 610 to 640, and 55 to 82 |
| Building in advance, maps adopted in arrays, motions of the changed intersections only | 10 to 12, and 16 to 22 | 36 to 56, and 42 to 72 |

Of the 610 ms, construction took 253, the maps 315 and the snapshot 23. The motions took 17 of the 36 ms.

| Real processes, 2,048 intersections, three changes, one run each | Late or missing frames | Slowest, ms |
|---|--:|--:|
| Before | 25, and 24 abstains | 761 |
| With the above, and the old pipeline freed in a thread | 5; 1; 0 in further runs with timers | 364; 302; 210 |
| The maps become resident first, and so do the objects' histories | 0 | 185 |

Page faults were the last item: the thread had not reached the maps within the 2 s, and their copy took 94 ms. The remaining 185 ms are mostly the snapshot and the seeding, which grow with the sector.

**A regression on the way.** Standbys now replace their pipelines too, and malloc kept the freed memory: after 12 changes at 200 intersections, all three workers had 700 to 770 MB, from 300.
The thread that frees a pipeline now trims the heap, which left 370 to 490 MB. Before this change it was 380 to 550.

**Costs.** A replica holds up to three pipelines for a few seconds. The trim splits huge pages, which costs some CPU time for up to 30 s.

**Tests.** `tests/sector/test_replaced_pipelines.py`.
