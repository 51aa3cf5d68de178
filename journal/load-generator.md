# A load generator that does not disturb what it measures

## Problem

Three processes per sector took 0.71 cores, against a target of 0.5. Eight sectors on an 8-core VM
were invalid even without the nodes, and the default run was sometimes invalid on two cores. Worse,
the subscribers lagged by up to 47 ms, and their lag counts as the service's latency.

Figures are ms of CPU per sector-frame (100 ms) for `compact`, one sector on five quiet cores of a
32-core AMD EPYC VM. They are single 8 s samples, and repeats differ by about 15%.

## What the profile showed

- **A wake-up costs over 0.1 ms.** The launcher, which has almost no work, took 5.3 ms for polling 45
  times a frame. Radio and pole host polled as often.
- **Threads do not isolate.** The Parquet thread held the interpreter lock while it converted Python
  lists, in the process that timestamps results. The world's thread contended with the poles.
- **Work that is spread thinly runs on cold caches.** The radio drew each 10 ms slot when it was due,
  for 2.0 ms a frame. The same code takes 0.55 ms when it draws 16 slots at once.

## Changes

The processes were redesigned together, so gains are known per process and from profiles.

| Change | Measured | Before | After |
|---|---|---|---|
| The launcher sleeps until its next timer | Launcher | 5.3 | 2.0 |
| The world runs in a niced process, five frames at a time, into a shared ring | World and truth records | 13.7 | 10.0 |
| Poles and radio exchange timestamped batches; 16 wake-ups a frame instead of 40 | Pole agents | 22.4 | 18.4 |
| The same for the radio, with kernel timestamps and batched slots; 24 wake-ups instead of 44 | Radio without recording | 12.3 | 9.2 |
| A niced recorder decodes datagrams and results, and writes Parquet in larger batches | Recording | 14.6 | 6.8 |
| The same | Subscriber lag, max | 20 ms | 5 ms |
| All of them | Total with the launcher | 77 | 53 |

A virtual run gives the same report as before. Fewer grant datagrams and the binary stream, which
were made for the servers, then brought the total to about 41.

Batching is exact because the radio has a delay of its own. An upload that is scheduled for time t is
due at a node at t + 20 ms, so the pole host may produce it 5 ms late, provided that it carries t.
The radio keeps past slots, so that such a datagram still meets the channel of time t. Before, the
host's lateness was added to every upload.

## Options not taken

| Option | Result |
|---|---|
| Hand all 100 views to the agents in one burst | 14.1 instead of 17.2 ms, but the poles' lag rose from 11 to 15 ms at p99, which is all of their slack |
| Leave unused tokens unrotated, or draw the appearance directly in token space | Estimated at 0.9 and 2 ms. The distribution is the same but the frames are not, so it was not built. |
| Write raw streams to disk and decode them after the run | Not built: 2 MB/s per sector on the disk that the nodes sync, and a long wait at the end |
| Score sectors in threads | Six sectors took 1.7 to 3.0 s, and one took 0.5 s. Scoring now forks. |

## The world

Old and new ran side by side for 1,000 frames.

| Change | Before | After |
|---|---|---|
| One kernel draws, multiplies and rounds four tokens at a time. OpenBLAS had selected its AVX2 code on this AVX-512 machine; limited to AVX2, the kernel is no faster. | 4.4 | 2.8 |
| Each occluder is tested against 16 targets at once | 1.5 | 1.0 |
| Whole frame | 10.2 | 7.8 |
| Helpers compiled without Python wrappers and reference counts. We expected faster frames too, but saw none. | 27 s to compile | 20 s |

Over 400 frames of three scenarios, the hashes of truth, visibility, measured positions, evidence,
token indices, salience and locations are identical. In their last frames, 0.009% of the token values
differ, by at most 0.001, because the sums are rounded in another order.

## Eight sectors and three nodes on one 8-core VM

With `dense`, the poles lagged by 43 to 49 ms at p99. All eight worlds computed their batch in the same
frame, and the lag wrongly included the early hand-over of views. With staggered batches and the
lag measured at captures and sends, as it was before the redesign, it is 10 to 21 ms. The two were not
measured apart.

When stalled subscribers resumed, their process lagged by 184 ms and 60 results were late.
 This did not reproduce on the large machine. We suspect first touches of
memory, which are slow in that VM. With the backlog paced as well, two runs had no miss.

## A dead node stalled the subscribers

In a run of 5,000 intersections with a power loss, subscribers lagged by 45 to 110 ms, but only in
some sectors of each machine, while the radios beside them stayed near 10 ms. So it was not the
machine. The 25 streams of a dead replica retried their TLS connections together, four times a second.
We had also raised the garbage collector's threshold in every load process, for the recorder's sake.

Now one stream at a time probes a replica, and only the recorder has the high threshold. With one of
three TLS nodes stopped, the lag fell from 23 to 4 ms at p99, and from 36 to 7 ms at most. The two
changes were not measured apart.

## The final reread

Rereading 5,000 intersections for 300 s from three replicas is about 320 GB of JSON. With the binary
stream, the subscribers now fetch the stored outcomes and render equal copies once. The sampled
rereads during the run still compare the servers' own JSON. The fault matrix keeps JSON throughout.

## `dense` on load machines

At 5,000 intersections `dense` took 0.57 cores per sector. The profile is flat, and the pole agents are
the largest part. Each variant ran in two of four sectors, beside the old code in the other two, and
then with the sectors swapped. Unchanged processes agree within 2% that way, the recorder within 5%.

| Change | Process | Before | After | Kept |
|---|---|---|---|---|
| One kernel call instead of three packs an upload | Poles | 16.1 | 15.5 | Yes |
| The views are handed over within 12 ms instead of 30 | Poles | 20.0 | 18.0 | Not alone: lag at p99 rose from 14 to 18 ms |
| The same, and each batch sends after its first half too | Poles | 19.4 | 17.8 | Yes: lag at p99 is 13 instead of 16 ms |
| The radio receives into one buffer | Radio | 7.0 | 7.0 | No |
| The radio polls only every 4 ms | Radio | 7.1 | 7.0 | No |
| No garbage collection. We misread a `perf` report as 17% for it. | Recorder | 5.9 | 5.9 | No |
| Batches of 1,024 results instead of 256 | Recorder | 5.9 | 5.6 | No: within the noise |
| No read timeout on streams | Subscribers | 5.3 | 4.9 | No: it detects a machine that lost power |

The launcher had two side effects on the nodes. Every 2 s it spent 40 ms finding their child processes,
and a fault that was due waited for that; asking for each process's group takes 6 ms. On several
machines it opened a TLS connection for each status poll, which cost the node's first worker 3.5 ms.
It now keeps the connection.

## Test time

The cluster tests mostly wait, and took five minutes in sequence. They now run one file per four
cores. Every pytest worker used to compile the same kernels, so `make test` compiles them first.
Compiling upload parsing and result rendering in two more processes took a first run from 75 to 62 s.

CI used 102 CPU-minutes on 32 cores and 18 on two. We first blamed compilation, but the training tests
take 488 s with three workers of eight BLAS threads on eight shared cores, and 29 s with one thread each.

On two cores of a busy machine, a first `make test` took 1:45 to compile, 8:15 for the unit tests and
8:39 for the cluster tests, which left 70% of the cores idle. Running both groups at once, the unit tests
at niceness 10, gave 11:33 in all, with 93 more tests. That is within 30% of their 18 CPU-minutes divided
by two. We found no repeated compilation worth removing: a process starts in about 2 s, and the longest
tests are simulations, fits and model checks, which shorter runs would weaken.
