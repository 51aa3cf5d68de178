# One register for several radio sectors

## Problem

A frame cost about 7 ms per sector that did not depend on its size, beside 0.42 ms per intersection
([frame-path-budget.md](frame-path-budget.md)). That part is spread over 60 modules, so it cannot be compiled. Sharing
wake-ups between sectors had gained 5% ([cold-interpreter.md](cold-interpreter.md)). A sector cannot simply be made larger, because
its size is that of a radio, whose budget is a promise (P4).

## Design

A shard is today's `Sector` with a list of further radio sectors. The register, storage, ingest, fusion and outcome are unchanged.

| Part | Choice | Rejected |
|---|---|---|
| Model | `Site.sectors` holds shards, and `radio_sectors` derives one view per radio. An unset field is not encoded, so released checksums and epochs stay valid. | Keeping `Site.sectors` as radios would have changed every loop over replicas in `admin`, `backup` and `server`. |
| Site file | It lists radio sectors as before, with one key, `shard`. | A nested form would show the in-memory bookkeeping of IDs. |
| Planner | One set of tracked tokens, summaries and radio kernels. Each radio has its own loss, capacity, policy and standing grants. | One kernel for all radios' standing grants: the whole planner takes about 2% of a shard's frame. |
| Budget | The ledger keeps a balance, a pole share and a hello reserve per radio. | A pooled budget breaks P4. |
| API | Any radio sector's ID works. Streams filter rows, and `history` repacks each outcome. | One stored outcome per radio would repeat the packing and the publication. |

## Size

`benchmarks/shard_sizes.py` played the four sizes at the same time at `8bfa9731`, on a 32-core AMD EPYC VM whose cores waited
under 1 s per run. Each cell is one valid run with TLS, seeds 9300 to 9305, on three nodes of one core. Sectors have 25 intersections.

| Sectors per shard | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| 300 intersections, `compact`: ms per result | 0.564 | 0.433 | 0.369 | 0.371 |
| Its latency in ms: median, slowest | 47, 146 | 50, 214 | 56, 158 | 64, 325 |
| The same with `dense`: ms per result | 0.557 | 0.400 | 0.378 | 0.339 |
| Its latency | 74, 153 | 77, 160 | 85, 167 | 89, 156 |
| Field world, 500, a slow node: late, shed | 300, 9,714 | 150, 601 | 0, 0 | 0, 400 |
| 500, a node killed | 125, 23,031 | 0, 753 | 75, 1,001 | 300, 1,001 |
| 600, a node killed | 525, 110,292 | 975, 41,911 | 1,925, 15,225 | 3,000, 11,389 |
| The same with `dense` | 475, 62,674 | 100, 23,517 | 525, 4,580 | 300, 1,000 |

The healthy `compact` runs of sizes 2 and 4 shed 150 and 600 results, and size 4 had 300 late ones. We did not find out why.

On a Xeon VM whose host was so busy that a result took 1.08 ms, two sectors took 0.74 and 0.79 of the time of one, with the same p99. Four took
0.75 and 0.70 of the time of two, but their p99 was 250 and 292 ms against 184 and 194. Most of those runs were invalid.

The default is two, as a limit of 220 poles. From the table we chose three, which was wrong: in a zone loss at 1,400 intersections on a quiet machine
that was 41% busy, its first takeover made 150 results late, at up to 311 ms, and size 2 made none. The 75 late results of size 3 at 500 intersections had already
shown that. A default may not break P1 under one fault, so three remains an option.

We first also limited the size by the sectors per worker. But a sector can never change its shard, so a site that grows would keep its first,
inefficient shards. Only a site with a worker for each sector stays ungrouped.

## Latency

- **A takeover lasts about four fusions.** In virtual time, with half of the frames in a delay spike and 8 ms of fusion per sector, a killed primary
  made shards of four late in 10 of 10 runs at a round trip of 20 ms, with up to 343 ms. The last close is now earlier by 0.32 ms for each pole of the
  further sectors. The slowest of five runs then took 222 ms, and 248 ms at a round trip of 40 ms. At 60 ms, two sectors took 217 ms and four
  258 ms, because no close is early enough. Between near zones, three sectors still wait as long as one. Distant zones get no shards by default.
- **A dead radio** would have held every frame until its last batch. A radio sector whose poles are all silent now counts as complete once another has an upload.
- **A delay spike** on one radio holds the frame, so about three times as many frames take over 100 ms. Fusing the complete sectors meanwhile would
  need one fusion per radio, which repeats its per-frame calls, and would save under 10 ms of a frame that waits 80. Decoding
  early would save 1.4 ms of 25. We built neither.
- **A takeover unpacked the newest outcome five times.** It now does so twice. Under a profiler, the standby's first frame of 75 intersections took 2.6
  times a usual one before and after, within the noise; the resumption itself fell from 34% of that frame to 22%.

## What a shard changed by accident

- A slot belongs to its nearest intersection. At first each radio's policy planned only its own slots, so at a binding budget an object near the
  boundary depended on the other radio. It now also plans the slots that its poles track.
- A live stream of a lone sector began to carry a sector that joined it later. Closing such streams lost a frame, because both replicas close at once, so they are
  now filtered in place.
- Object IDs repeat after 1.6 days in a shard of 75 intersections, against 6.4. An object that outlasts them already gets a new ID before its old one is assigned again.

## A sector without uploads

Its owner polled both peers ten times per frame, waiting for uploads that never came. In virtual time, over three replicas and without sockets, a shard of two ran
98,800 bytecodes per frame against 57,000 while it worked. After a second without uploads, a frame now has one batch, which leaves 54,600.

The target was a quarter of a working sector's CPU time. Played beside a working shard of three on busy cores, one with all poles cut took 0.46, 0.42 and 0.42
of its time; four of those six runs were invalid. What remains is the register, the votes and the publication of abstains, which cost the same with and
without results. Only deciding several frames in one commit would remove it, and a returning pole would then wait for those frames.

## Checks

In virtual time at 75 intersections, seeds 9401 to 9405, a shard of three differed from three separate sectors by +0.01 points of accuracy in the field world
(-0.12 to +0.14), and by -0.18 with `dense` (-0.83 to +0.17). The mAP differed by at most 0.17.

400 fault schedules of `--kind shard`, seeds 9 to 408, broke no promise. The audit passed `membership.toml` with shards of three and `disks.toml` with shards of two.
Three audits at once on five busy cores were invalid or failed, with late results.

## Measurements at 8e5d2e8b or earlier, from the manual

### Shards

`python -m benchmarks.shard_sizes 300 none --scenario bolinas` plays 300 intersections in sectors of 25 on three nodes of one core, with
TLS and the batched generator. Each cell is one run, with seed 9300 for `compact` and 9302 for `dense`.

| Sectors per shard | 1 | 2, the default | 3 | 4 |
|---|---|---|---|---|
| `compact`: ms per result | 0.56 | 0.43 | 0.37 | 0.37 |
| Median and slowest latency, ms | 47, 146 | 50, 214 | 56, 158 | 64, 325 |
| `dense`: ms per result | 0.56 | 0.40 | 0.38 | 0.34 |
| Median and slowest latency, ms | 74, 153 | 77, 160 | 85, 167 | 89, 156 |
