# An independent check of shards and balancing

A model that wrote none of the code tested [shards](shards.md), [role balancing](load-balancing.md), [stalled commits](stalled-commits.md), `range_m` and
[calibration that rests](calibration-cpu.md), and read the changes to their tests. No person has reviewed this.

## Method

The promises are those of [Guarantees](../docs/design/guarantees.md), with P4 for each radio sector. Sites had 3 or 5 real nodes with one worker each, 4 to 14 intersections, and
two or three sectors per shard. Nodes and load shared three cores of a machine whose load average was 13 to 78, so late results prove little. Seeds were 904411 to 904422.
Besides the audit, a recorder kept a hash of each outcome that any node streamed, and compared it with each node's history. It saw about 58,000 outcomes, and no copy or reread differed.

## Findings

| Finding | State |
|---|---|
| On every healthy site with a shard, `status` exited 1 and said that no loss would be survived. It looked for voters under each sector's own ID. | Fixed, and checked again |
| **P7.** Two outcomes were results with views of 300 and 600 ms, where they had to abstain. The owner had fused an earlier frame that a standby then won, and took the uploads of its lost proposal for reports of "no newer image". Both results stated the age, and were incomplete. A one-way partition of 220 ms reproduces it, also at 01a55688. | Fixed. In virtual time, 8 of 24 timings of the partition showed it before, and none does now. |
| With `range_m` 150, `polefuse run` reported P5 as broken. Results listed tokens of the shard's other sectors, which had all arrived. | Fixed in the simulator, and checked again |
| `simulate load` crashed when a pole was added to an earlier sector of a shard. | Fixed, but not checked again |
| The guide to site changes still promised a lower budget within 1 s, after the guarantee had become 1.2 s. | Fixed |
| "3 sector(s)" in the output of `backup` and of site changes counts shards. | Open; wording only |

## Faults

| Run | Result |
|---|---|
| A pause, two kills and an empty disk; a budget lowered while a node was down | None of 14,750 outcomes was missing, late or an abstain. |
| Six shards; a busy loop on one node's core, an empty disk, and a pause | Roles moved three times under that load. None of 15,000 outcomes was missing, late or an abstain. |
| Audit with five nodes: corrupted and stale disks, a pause, an added, a drained and a destroyed node | It passed, with 3,360 results of at most 168 ms. |
| Audit with `dense`: two disks stalled for 1 s, twice, while a sector's budget was lowered; an empty disk, a pause, a power loss and a kill | P2 to P5 held. One frame took 258 ms, after a wait of 224 ms for a core. Sectors were blank for up to 10 frames per stall, longest where no window grants ran. |
| The same on another seed, while a test suite took the cores | P2 to P5 held. P1 did not, with 158 late outcomes, and P7 failed as above. One "wrong call" was a call held while the next result was late. |
| Virtual time: a dead, a congested and a slow radio, each in one sector | The shard's other sectors never abstained. A dead radio left their median at 49 ms. The congested and the slow one raised it to 136 ms for as long as they lasted. |

## A sector that is not its shard's first

| Tried | Result |
|---|---|
| Streams, history, `get`, `export`, `trace`, the dashboard, NTCIP, MQTT, `map set` and `map propose`; `subscribe` and `get` of 8723e83 | Each gave that sector's data. |
| A token for one intersection, on the result endpoints and with each media type | It got no neighbour's result. |
| An archive in two parts, against a whole one | Their common files were identical. Two `intersections` files had another revision. |
| Adding poles and sectors, removing poles and the whole first sector, and changing the bundle, with live poles | Object IDs and positions continued. Two frames abstained, after waits of about 0.2 s for a core. |
| A restore from two backups and an empty disk | Only frames after the last backup were lost. Removed sectors exported byte for byte. |
| An upgrade from 8723e83, and then a new shard | All recorded outcomes reread byte for byte from each node. |
| `range_m` out of bounds, zones beyond the range or the approach, pedestrian zones beyond 40 m, and a range below a zone | Each was refused with its cause. A distant approach that no sensor saw was in the unobserved area. |

## Calibration after a rest, and frozen pictures

Six of 24 poles were degraded in the field world, in virtual time. A turn of 8° after 240 s was reported within 0.1 s at 4.8 Mbit/s and 1.3 s at 0.06, and a shift of 3 m within 0.1 s at 4.8.
These are the median and the longest time in seconds to report a delay of 300 ms:

| Budget, Mbit/s | Onset, s | 01a55688 | Now |
|---|---|---|---|
| 4.8 | 240 | 4.9, 12.6 | 5.3, 9.4 |
| 0.06 | 240 | 0.4, 3.8 | 0.5, 4.7 |
| 0.06 | 120 | 5.0, 10.5 | 3.9, 11.1 |
| 0.06 | 120 | 0.9, 2.9 | 2.6, 4.6 |

A few commits earlier, the first two rows took up to 18.6 and 12.7 s, and three of five runs with an onset at 240 s reported one healthy pole. Those three reported none when repeated on later code.
Six freezes amid slow motion, with sensor noise and two encoder settings, were each found after 1.4 s.

## Changed tests

| Test | Verdict |
|---|---|
| Heading error of all poles, pooled over seeds | Justified. On eight further seeds the new code finds 92% of the poles, and the old 80%. A single seed still gives 84 to 98%. |
| Service against training, with int16 | Less strict, as recorded. The differences are 0.0022 and at most 0.023, against limits of 0.003 and 0.05, on outputs with a deviation of 2.1. |
| `dozen_tokens` at five budgets | It asserts more. As an expected failure it cannot notice a regression, and neither could the old one. |
| The coordinated signal, the check-out time, both dashboard tests, hard starts, left turns and `test_lost_writes_are_reported` | As strict for the new behaviour. The archive test accepts abstains, but now checks where the archive ends. |
| Reboots, lower budgets and the lifetime of grants; the loss forecast at 75% | Less strict, because the contracts changed. All but the first were unrecorded until this check. |
| `test_shards_share_twice_the_capacity_fairly_and_on_time` | **Not justified.** Its workload was changed because placement avoids equal phases on one worker. In our run, balancing made one worker the primary of two shards of equal phase, and a failover does so too. |
| The pipeline's frozen picture | An easier scene, as recorded. No test keeps the scene that took 5 s. |
| The [two executions](votes-without-proofs.md) | The argument holds. It shows that the checker demands too much, and loosens nothing. |

## Not tried

We did not try TLS, zones, several workers per node, shards of full size, or a deliberate overload. Nor did we try bus priority with a bus in range, `import-volume`,
the archive's speed or S3, a real camera stream, or a slow drift of a pole. The 1.2 s of a lower budget was not timed from its arrival at the owner. The runs were spread over many commits, of which 27b51e9c was the last with real processes.
