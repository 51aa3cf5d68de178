# What the fault matrix found

## Design

One run per fault and instant would be 1,480 runs at 200 intersections, most of them warm-up. Each
case instead repeats its fault 20 times, 5 ms later in the frame each time, with 5 s to recover and
a quiet minute halfway. This also lets state from earlier faults accumulate, which is how it found
the first bug below. Two shorter passes, with 4 and 6 repetitions, passed all 124 cases.

The first full pass failed 5 of 124.

## A reread differed after repeated corruption (2 cases)

After 20 restarts with corrupted files, four frames reread differently from their delivery, and
others could not be read. The same record being hit on three disks was far too improbable to explain
that. Two hits plus a third node whose corrupt vote log had lost its manifest were not. No replica
then listed the frame, so the group decided it again, as an outage. The third node still had the
original in its files, and returned it. A replay on a later commit did not fail, because other bytes
were hit; a scripted schedule with those three faults reproduced the two answers.

Damage also stayed for long. A corrupt record of a 56 s outage was forgotten and copied one frame
at a time, about two frames a second, and the scrubber made no other progress meanwhile.

| Change | Result |
|---|---|
| A failed read reports the whole damaged range | Repairing a 30 s outage counts under 20 failed reads; it had counted 168 |
| A replica searches its own files for frames that no peer offers | The last intact copy is found without a manifest |
| A replica casts no vote on a frame that it knows to be damaged | Safe, but 6 of 12,000 seeded schedules never converged: the peers held the value as votes and needed its vote |
| It votes only in its own rounds, which adopt a value and never create one | 4 of 12,000: it waited for a peer's round that could not finish |
| It also starts that round without waiting (kept) | 0 of 100,000 fail, and both matrix cases pass |

The [model](model-checking.md) got this rule later. The planted fault "history is not synced" now
shows as frames that stay missing instead of as differing answers, so its test expects that checker.

## A restarted primary closed frames early (2 cases)

A sector was blank for 6 and for 10 frames. Both coincided with a sector-wide delay spike of 70 ms
or more, so the radio looked guilty. But results left at 109 ms while uploads were still arriving.
The owner closes earlier when its commits are slow, and the restarted node had counted the takeovers
of its previous incarnation's frames as its own slow commits. Counting only frames that this
incarnation owns took the second case from 10 blank frames to 0 at that fault. Both cases pass.

## One blank frame after lowering the budget (1 case)

Site changes are allowed no blank frame. With `dense` going from 20 to 2 Mbit/s at 15% loss, one
sector had one. It came 5 s after the change, among scattered `no_evidence` abstains that continue to
the end: at that budget an intersection gets only a few datagrams a frame. The case still fails.

## Real processes need spare cores

With takeover at 170 ms, 50 intersections on 8 cores had a worst latency of 238 ms; with takeover at
150 ms and fusion during phase 1, 226 ms. At 200 intersections, with takeover at 170 ms, nodes and
load generator nearly filled 12 cores of a busy machine. Five kills then cost `compact` no deadline
(worst 248 ms) and `dense` 203, and a repeat of `dense` was overloaded before the first fault.

With cheaper servers and a [cheaper load generator](load-generator.md), all cases ran at 200
intersections on 8 cores. `dense` is at the edge there: ten restart cases passed on one VM with a
worst latency of 198 ms, and two of them failed half an hour later, when 31 VMs ran at once. The
stalled subscribers also passed twice and then failed, with a lag of 181 ms when they resumed. So pacing
their backlog is not a complete fix. The documentation reports the full pass.

## An added sector never served

In one real run, one of three new sectors delivered nothing. We suspected a race in founding, but
939 virtual foundings with random start times all succeeded. The matrix had deleted the node logs, so
the scenario was repeated with logs: 38 of 125 runs failed, each because a replica could not bind its
UDP port until the load generator exited.

The launcher chose node ports below 32,768, to stay out of the ephemeral range. On these VMs that
range is 16,384 to 32,767, so one of the radio's 800 sockets had taken the port. Founding needs all
three replicas. The launcher now reads the range, and 28 of 28 runs pass.

## Power loss kept the last vote

When votes became `O_DSYNC` overwrites, the real `power_loss` no longer touched them: whatever had
reached the page cache survived. With `O_DSYNC` removed from every `open`, a power loss of all three
nodes still broke no promise.

Each overwritten file now has a copy with its durable content. A write enters the copy only after it
has returned, and only if `F_GETFL` shows `O_DSYNC`. Power loss reverts all, a prefix or a suffix of the
bytes that differ. We did not build an undo log, which needs a read before each write and records
that survive SIGKILL. The same planted fault now changes 9 delivered results, and is a test. An
independent review found the model as strict as the virtual disk. Neither loses directory entries.

## Why four real `dense` cases were late

We replayed the cases at half size on four cores, and sampled CPU time, run-queue time and page faults of
each process every 100 ms. None was late there, but each burst showed at the instant of the old misses.

| Case | Burst | Whose |
|---|---|---|
| Stalled subscribers | On resuming, the subscribers took 119 ms of CPU and 7,100 page faults in 100 ms. Each stream joined and split its whole backlog before the pacing began. | Simulator |
| Restarts after 50 ms | The new worker took 230 ms of CPU and 17,000 page faults in its first 0.3 s, and the survivors' load doubled. The shared cores were 85 to 93% busy. | Service, worsened by the shared cores |
| Pause of 5 s (not replayed) | One sector was late as its primary resumed, while radio and subscribers lagged by only 11 ms | Service |

| Change for stalled subscribers | Page faults in the first 100 ms | Their CPU time then |
|---|---|---|
| None | 7,100 | 119 ms |
| Reads of at most 32 KiB | 600 | 72 ms |
| aiohttp's buffer limited as well | 1,900 | 94 ms |

The second change makes the case stricter. aiohttp had buffered 512 KiB per stream, so a stall of 10 s
never made a server skip a frame; now 234 of 15,000 results are skipped. The backlog is also spread over 0.7 s
instead of 0.4, which was not measured alone. The subscriber still has 1 s to catch up.

Running world, poles and radio at 5 more niceness cut the nodes' run-queue time during the burst by about a
fifth, but doubled that of the poles, whose lag reached 45 ms. It was not kept.

A sample of 20 real cases at half size then passed except for three consecutive site changes. All
load processes lagged throughout those runs, by 46 to 99 ms at p99, on a machine that was shared with other work.
With a pole lag of 11 to 13 ms, the same three passed.

## One deferred takeover delayed the earlier ones (2 cases)

Two samples of all 130 virtual cases, with one sector and three instants, passed. The full pass did not:
an isolated primary made one or three frames late, by up to 239 ms.

We guessed that the isolated node reported congestion to its peers. A trace showed that both standbys had
scheduled their takeover for 300 ms instead. After taking over a frame, a standby may plan the next one
with the new owner as its only receiver. Such a frame is left to its owner, but the rule was stored as
"all frames up to this one". It therefore covered the failed owner's remaining frames too. It is now
a set of frames, and the replays' worst latencies fell from 325 and 489 ms to 167 and 177 ms.

## Restarts on shared cores are still late

The full real pass, while 70 VMs ran at once, failed 10 of 130 cases, against 6 of 124 before. Nine were on two of the
five VMs. `/proc/stat` showed 4 to 19% idle time at the late frames, against 33 to 47% over
the whole pass, and 17 to 21% steal in one case. Stalled subscribers and the 5 s pause passed.

After the fix above, 52 cases ran again, including those ten. Six restarts failed, four of them for the
second time. We did not repeat them with the nodes on cores of their own, so the shared cores are the likely
cause and not a proven one. A restart after 50 ms is also faster than a real one, since the replacement
process has already loaded its kernels: its start coincides with the takeovers.

## Measurements at 8e5d2e8b or earlier, from the manual

### The fault matrix

All 138 runs of this smaller pass of the fault matrix succeeded. It takes about four minutes on 16 cores with `--shard`.

```sh
python -m benchmarks.fault_matrix --output runs/faults --seed 92000 --instants 3 --steady-s 0 \
    --intersections 12 --sector-size 6
```

| Group | Bundle | Faults | Late results | Most blank frames | Slowest result |
|---|---|--:|--:|--:|--:|
| `single` | `compact` | 132 | 0 | 0 | 167 ms |
| `single` | `dense` | 132 | 0 | 0 | 175 ms |
| `client` | Both | 10 | 0 | 0 | 140 ms |
| `site` | Both | 14 | 0 | 0 | 139 ms |

A 2 s failure of several nodes blanked a sector for at most 29 frames.

These results have three limits:

- Virtual time does not model workers that compete for a core. The audit and
  performance have the results with real processes.
- The default size and `--clock real` have not been run on this version.
- Links that add 110 ms exceed the distance limit, and that case can fail. With
  `--seed 91000 --instants 6 --sector-size 4` in the command above, one frame took 288 ms.
