# The time of each new command, endpoint and page

**Problem.** The commands of maps, controllers, cameras and studies had each been timed on one input, if at all. `python -m benchmarks.operations` now runs them on a small and a ten times larger one.
All times are seconds on three cores of a shared VM, the fastest of three runs for commands and requests, and single runs otherwise. Every intersection has a map of 32 features.

## With a running site

The three nodes, the simulated poles and the browser share the same three cores, which explains most of the growth.

| Operation | 6 intersections | 60 |
|---|--:|--:|
| `map propose`, from one minute | 1.4 | 2.6 |
| `map set`, of all | 0.6 | 2.2 |
| `map get`, of all or of one | 0.7 | 1.3 |
| `site set-range`, which waits for the change to apply | 3.5 | 4.3 |
| `status` | 0.5 | 0.7 |
| `export all`, one minute to Parquet | 1.3 | 3.1 |
| `export sector:0`, one minute to JSON Lines | 1.1 | 1.6 |
| `GET /v1/map` | 0.003 | 0.007 |
| `GET` of an intersection's map or layout | 0.001 | 0.002 |
| `GET /v1/status` | 0.003 | 0.005 |
| A minute of a shard's stored history | 0.02 | 0.11 |
| The dashboard, until it is live | 1.0 | 1.8 |
| Opening the map editor | 0.7 | 1.2 |
| Saving there | 0.9 | 4.1 |
| `ntcip` with priority and the signal log, until each controller is written | 0.9 | 1.7 |
| The same, in cores | 0.10 | 0.55 |

With 150 intersections the three cores were saturated, and **saving from the editor did not finish in 60 s.** The node validates a map in a process of the lowest priority, which is what protects the frames.

The adapter's mock controllers accept writes but answer no poll properly. Its profile is flat: a fifth of the time is `sendto`, a seventh the zones, and no other part has a tenth. We changed nothing.

## From files

| Operation | 1,350 intersections | 13,500 | 13,500 before this work |
|---|--:|--:|--:|
| `map check` | 7.0 | 31 | About 110, from 10.8 for 1,350 |
| `init` | 4.2 | 26 | |
| The studies page, with its last week | 1.8 | 6.0 | 7.3 |
| Selecting an intersection there | 0.3 | 0.8 | |
| Downloading the week's ranking | 0.6 | 3.3 | 3.8 |
| Downloading an intersection's week of conflicts or counts | 0.1 to 0.2 | 0.2 to 0.3 | |
| `GET /v1/site` and `/v1/extent` of the studies server | 0.02 and 0.06 | 0.12 and 0.53 | |

[The archive's journal](archive.md#whole-shards) and the manual have the archiver and the queries over a month.
`camera snapshot` takes 0.9 s at 640 × 360 pixels and 1.1 s at 1920 × 1080, and `camera calibrate` 1.7 and 1.9 s.

## What we fixed, worst first

| Operation | Cause | Change |
|---|---|---|
| `map check` and `map set` of a city | 7 ms per intersection, spread over many small Shapely and msgspec calls, of which `intersection` is the largest with an eighth | A process per core from 200 intersections on |
| The archiver on a mapped city | Every process fetched and parsed the whole map every ten minutes. We found this by reading, and did not time it. | It fetches only its shards' maps, and builds those that have changed. |
| `site set-range` on a mapped city | It built all features to outline the approaches. Not timed at that size. | It builds only approaches and stop lines, unless the range shrinks. |
| Rankings | Each read every episode. | Daily totals. A week in a zone other than UTC gains little, since its two partial days still read their episodes. |
| `export all` and `map propose` | The replicas encoded each sector's frames again. | Both read each shard once, as it is stored. |

Not timed: `import-volume`, `corridor`, `simulate-controller`, and any command against a running site of more than 60 intersections. [Compilation](compilation-time.md) has no input that grows.
