# Design review

## Why is accuracy 98 when the prototype's was 89?

An eased world or leaked ground truth would explain the gap. Every constant of the sensors, encoder,
radio and metric was compared with the benchmark's definition, and none differs. A pole receives
only tokens, salience and a noisy 2 m location. Salience derives from the true size, but fusion
never reads it. An import contract keeps `simulation` out of the service.

The gap is fusion's. With every token, the shipped fusion scores 98.0 (mAP 99.8, hazard AP 93.7).
With its two networks zeroed it scores 87.2 (97.0, 64.4), near the prototype's 89.2 (95.7, 73.9).

Three choices that the definition leaves open were then varied; the figures are in
[the field world's entry](field-world.md). The first suspect was wrong: drivers who
avoid hazards in turns remove a quarter of the hazard frames, but do not raise the score. Reserving
an index across misses does not either. Static false candidates are worth 1.7 points. The world was
left as it is. Stable token indices are part of the definition, but the system depends on them far
more than the docs said, and a detector that sorts by score does not provide them.

## One token's path

| Step | Modules |
|---|---|
| Select, quantize, pack, seal | `pole/agent`, `pole/upload_builder`, `wire/upload` |
| Authenticate and append to the frame's log | `server/pole_socket`, `server/sector/ingest` |
| Forward to the owner | `server/sector/relay` |
| Check the grant, decode, fuse, pack | `server/sector/collection`, `server/sector/pipeline` |
| Vote and store | `replication/vote_writer`, `replication/storage` |
| Render and send | `server/sector_driver`, `server/api/live_feed` |
| Merge the replicas' streams | `client/subscription` |

The relay is the only detour; it lets a standby fuse a real result at takeover. There are no import
cycles between packages.

## Changes

- Two implementations of directory syncing became `durability.py`.
- `Replica.set_serviceable`, its flag, `attached_pole_count` and a second `NO_FRAME` were removed.
- The definition of a true hazard moved from `world/objects.py` to `world/hazards.py`.
- `propose`, `read` and `execute` gained their nouns, and "blind" left the service's identifiers.

## Kept

| Candidate | Reason |
|---|---|
| Box overlap, rotations and class sizes in both `fusion` and `simulation/world` | With shared code, one error would appear in both truth and prediction and score as correct. |
| Two matrix products, in `codec` and `fusion` | The codec's rounds identically at any batch size; fusion's uses BLAS. |
| Baseline policies and `routing = "owner"` | Scenarios select them, to compare on the production path. |

## Style

As in aioquic and etcd's raft, state machines take the time and return effects. As in TigerBeetle,
production logic runs under seeded faults with separate checkers. No source file has more than
400 lines. One exception remains: `server/sector/sessions.py` logs a refused bundle
directly instead of returning it as an effect.

## The rewritten hot path

Window grants, in-place vote writes, one timer per worker, bit-packed outcomes and vector kernels
replaced most of the path above, so a model that wrote none of it followed a token again. It read the
wire, sector, replication, scheduling and rendering code. Of fusion and the planner it read slot
management, association, the radio estimate and the top-level policy, but not the filter, the
networks, hazards, the token head or the allocator; those rest on their tests and on accuracy.

| Finding | Change |
|---|---|
| With one replica down, poles got no hello reply: 0 in 30 s against 40. The dead node took every hello, and that counted as a clock sample. | Only an answered hello counts |
| The upload tag was verified by a construction of our own | [AES-CCM](external-assumptions.md#the-8-byte-upload-tag) |
| `grant_id` was equal for all frames of a window | It includes the frame |
| The client sent its token to any `http://` URL | Loopback only |
| One scratch array was quadratic: 268 MB at 2,048 poles | Linear |
| Row layouts were written twice, and four tuples were indexed by number | One table; named fields |

The P4 argument in `server/sector/grant_ledger.py` holds for takeovers, restarts, dropped plans and
epoch changes. No nonce repeats. A held disk completion is always delivered before the reply that needs
it.

Halving a busy survivor's grant datagrams was removed: it cost accuracy, and no run showed a gain.
The review missed that a longer interval between history flushes broke a documented 2 s limit, which
the [audit](audit.md) found. After the fix, 300 simulated power failures left at most 16 frames
unreadable, and a test now holds the limit.

Kernels do not check indices, and `simd` uses Numba's internals. The tests of fusion, codec, simd,
results, wire, planner and sector passed with `NUMBA_BOUNDSCHECK=1`, which does not cover vector loads,
and on Numba 0.61.0 with NumPy 2.0, the declared minimum. The first four also passed with
`NUMBA_CPU_NAME=generic`.

### Changed fault tests

| Test | Change | Verdict |
|---|---|---|
| Planted "votes are not synced" | An unsynced append replaces the synchronous write | As strict: the same checker must fire |
| Planted early pruning of votes | Its schedule gained slow disks | As strict: unmodified code must pass that schedule |
| Spin, `corrupt_frame_fence` | Larger bounds | As strict: they lie within an exhaustive check that passes |
| Overloaded workers | A heavier load, because thinning now relieves the old one | The old load had lost its recovery check and its last 15 frames; both were restored |
| Returning poles | `dense` only, because full grants never drop a silent pole | `compact` was restored, at a binding budget |
| Silent poles lose their bytes | `compact` at 0.7 Mbit/s instead of 7 | Intended: at 7 they keep their grants, which a new test checks |
| A busy worker sheds nothing | It may thin uploads once decisions take over 150 ms | Intended: it still skips no frame |
| Ungranted and late-granted poles | They wait 10 frames for earlier grants to end, not 5 | As strict, for the longer horizon |
| Power loss on real processes | A vote is one `O_DSYNC` write, so a killed node's last vote survives unless its disk is stalled | Weaker. Virtual time still tears and drops it, and a unit test checks the flag. |
| Planted bug "founding by one replica" | A scripted schedule replaces random ones, which caught it only through a [real bug](replication-bugs.md) | As strict: same planted bug and checker |

The fault matrix kept its cases, seeds and limits, and still reads Server-Sent Events.

## Commands, configuration and adapters

The tests of `site` and `keys` all used one fresh, complete site directory. The commands were read
again with an old copy, a hand edit and a second administrator in mind.

| Finding | Consequence | Change |
|---|---|---|
| Numbers in the `intersection` column were IDs only if all cells were numbers | After one cell such as `12a`, `subscribe 7` followed another intersection than the one named 7 | Each number is its own ID |
| `site apply` accepted a file without a removed node's ID | `--force` could restore a destroyed node, against an assumption of P2; deleting a node's table freed its ID while its certificate stayed valid | Both are refused |
| `site apply --force` took `retention_days` from the old file | It deleted history | Refused if shorter |
| HTTP 409 from a node was reported as "will fetch the change later" | A revocation could be lost with exit status 0 | An error |
| The access list was read from the node with the newest site | The next change could drop a newer revocation | Each comes from its newest node |
| `site pull` rewrote key files by changed sector only | A replaced pole key stayed stale | Files follow their own inputs |
| `keys add-pole` pushed before it read the root key | Without that key, the pole was locked out | Read first |
| `status` listed the local file's nodes and sectors | "No problems" could omit newer ones | It asks the site |
| `--servers` had two parsers | Port 0 became 7400; IPv6 worked in one command | One parser |
| `--bundle dense` beside a directory `dense` | The site pointed at that directory | Shipped names win |
| A second SIGTERM interrupted the NTCIP adapter's last write | Detectors could stay uncalled | The first one cancels the task |
| An empty `ca.pem` selected the system's authorities | Tokens could go to any publicly certified host of that name | Refused |

Of 65 variants of `examples/poles.csv`, as spreadsheets and people save them, none was misread. Two
put control characters into a name, which `status` would have printed; they are now refused.

`get`, `subscribe` and `status` parsed the whole site file, 0.46 s at 5,000 intersections, to find the
nodes. Parsing now stops after the last node table. A cached binary copy would have sped up `site`
too, but adds a file that can go stale. Medians of three runs, old and new in turn:

| Seconds at 5,000 intersections | Before | After | At 2 intersections |
|---|--:|--:|--:|
| `status` | 1.25 | 0.79 | 0.64 |
| `get` | 1.26 | 0.76 | 0.69 |
| `subscribe --count 1` | 1.22 | 0.76 | 0.78 |
| `keys list` | 1.16 | 0.52 | 0.51 |

## Fusion, the token head and the allocator

A third pass, again by a model that wrote none of the code, read all of `fusion`, `codec`, `simd`,
`planner`, `training` and `adapters`. It followed each kernel's indices to the size of its arrays, and
played every limit in a scripted scene.

| Suspicion | Result |
|---|---|
| A full neighbour list | **Wrong answer, [fixed](fusion.md#a-crowd-larger-than-the-neighbour-list):** 56 pedestrians became 252 |
| A waiting pedestrian that one camera sees | **Wrong answer, [fixed](fusion.md#a-waiting-pedestrian-with-weak-evidence)** from 20 s on; before that it is the limit of the evidence |
| A full slot table hides new objects | With one pole sending random tokens, a new pedestrian was still confirmed within 1 s. That pole's tokens became 86 to 212 confident objects, which is now a documented limit. |
| An index beyond a scratch array, the grid or the rate table | None found |
| A NaN state persists | Its distance to the nearest centre is infinite, so the next frame removes the slot |
| A seeded covariance is singular after rounding | Packing keeps it positive definite |
| Order dependence | Tokens are sorted by pole and index before any arithmetic |

A duplicate finder listed 143 pairs of six or more similar lines, and all were read. They are
signatures, imports, constants and field lists, except for the shard options of two benchmarks. It
missed a second motor-vehicle probability in `neighbours`, which was removed, as was support for fusing
a frame twice, which the pipeline never does.

### Ownership tests under `pair` routing

Ten faults were planted in receiver choice, address announcement, ownership and the relay. Each ran
against the three adapted tests, and against the takeover test, whose default routing had changed too.
The `spread` cases kept their earlier assertions, and so are the reference.

| Test | Planted fault that passed | Change |
|---|---|---|
| Restarted primary | None; it compares the receivers, where it had counted them | |
| Primary loses its poles | A receiver without uploads is never excluded: caught under `spread` only | It checks the receivers |
| Replacement replica | The new member becomes the owner seconds late: caught under `spread` only, because `pair` was checked 5 s later | Only the check of hellos waits |
| Standby takes over | Standbys exchange no uploads: caught by none of the four | It runs under both routings, and counts each frame's fused poles |

All ten are now caught. The other fault tests that changed since the `baseline` tag were compared
line by line. The planted "history is not synced" now expects `check_convergence` instead of
`check_agreement`; it is still found, and other planted faults hold the latter. The late-grant test
moved with the latest close, from 140 to 120 ms, and has the same margins.

## Plan modes, owner-only routing and history recovery

The same reviewer read every change after commit `6c24252`, tests included, and played the cases
that the new tests left out.

| Finding | Evidence | Change |
|---|---|---|
| The economy plan mode was allowed at binding budgets | Accuracy fell from 98.2 to 91.4 with `compact` at 0.7 Mbit/s, and from 98.4 to 88.4 with `dense` at 5 | Each cheaper mode requires a minimum share of tokens per pole |
| Owner-only routing began when the owner lost one link | When it then died, three frames had no tokens and one abstained | Fixed, with a test |
| History recovery counted the summaries of nodes that were not members | Reading | Only members count |
| Founding relies on nobody editing `founders` by hand, which nothing enforced or stated | Reading | Listed among the [assumptions](../src/polefuse/replication/__init__.py) |
| Regression seed 7399123 no longer reached its bug | It passed with the bug planted | A scripted test, which fails with the bug planted |
| A route's lifetime was counted from its first failure, so a second one made every subscription request its route at once | Reading | It is counted from the end of the stream |
| Parity packets, double repeats and spacing had lost, but were installed | | Removed from the package |

`limit_budget` keeps P4. The power-loss test on real processes, rated weaker above, is again as strict
as the virtual one, and its planted fault must fail the rereads. The earlier random schedules and the
earlier budget of the mode-change test still pass on the new code.

One check became narrower on purpose: the audit expects a final reread only from the replicas that the
route lists, since a retiring one still streams. Its planted fault is still caught.
