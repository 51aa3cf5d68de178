# The worker's event loop and its streams

## Problem

The loop, timers, peer links, status, rendering and sending took about 8 of 23.5 ms per sector and
frame, over three replicas. The aim was 3.6. On three 2-core VMs, results and their ACKs were 57% of
all packets.

A trace of every input showed what woke a worker, per sector and frame: 6.1 timers, 3.2 relays, 2.5
vote completions, 5 register messages, 1.6 heartbeats and 0.8 reads and history writes. Most of those
were removed in the link and the register, which have their own entries.

## Method

Two runs differ by up to 30% on this host. Applying a change to one of two equally loaded nodes of
one run, and then to the other, still gave ±7%: disabling the garbage collector appeared to cost 8%.
Cores differ that much. With both nodes' workers on the same core, repeats agree within about 4%.

## Changes

| Change | Gain by itself | Kept |
|---|---|---|
| One timer per worker, one write per peer for inputs that arrive together, disk threads started last, liveness checks inside other wake-ups | 3.1% and -0.7% of a node's CPU, with the old phases | Yes |
| [Shared phases](phases.md) | 5 to 9% | Yes |
| Render JSON in one pass, with constant-length copies and no branch on signs or commas | 176 to 85 us per sector, warm; the same bytes | Yes |
| Force LLVM to inline those helpers | 85 to 63 us, but compiling takes 6.3 s instead of 3.6 | No |
| Kernels write complete HTTP chunks, for both formats | 85 to 76 us, and a formatting line that had 1.0% of a sampled profile is gone | Yes |
| Retry a dead peer 4 times a second instead of 20: back off, and let the bulk link wait for the commit link | 1.25 to 0.40% of a core per dead peer worker | Yes |
| Fill the holes that Numba's import leaves in both allocators, and collapse heap and code into huge pages (300 MB of them) | None: 0.8% worse | No |
| Disable the cyclic collector | None: after `gc.freeze`, it takes under 0.01 ms per frame | No |
| Our own TLS read loop over memory buffers | Not built: uvloop 0.24 already avoids the exception per read that it would have saved | No |

I expected `_int_malloc` and `_PyObject_Malloc`, 5% of the profile together, to be fragmentation.
They are probably just where a cold cache line is touched first.

## The default stream

One sector of default traffic. Segments are of 1,448 bytes. Client CPU is for `polefuse.client`
with 25 subscriptions, each reading three replicas.

| Format | Bytes per result | Segments | Extra server CPU per sector and replica | Client CPU per result |
|---|---|---|---|---|
| Server-Sent Events | 5,080 | 4.0 | | 385 us |
| The same without trailing zeros | 4,850 | | | |
| The same with zlib level 1 | 1,340 | 1.3 | 1.4 to 2.1 ms | |
| Binary rows | 950 | 1.1 | None | 405 us |

Field names are most of the JSON, and they must stay readable, so it cannot reach one segment.
Compression would cost more than everything else in this entry. The binary stream was off because
the client rendered it with a Numba kernel, which compiled for seconds on first use. The client now
builds its `Result` from the rows with `struct`, and uses that stream by default. On the VMs, a
survivor sent 2,800 result packets a second instead of 9,200.

Each result still costs one ACK, since Linux delays an ACK by 40 ms and results are 100 ms apart.

## Result

`benchmarks/server_stages.py` on four sectors and three workers, in ms per sector and frame. Its
timers add about 1 ms to the total, most of it to these rows. The fall includes the messages that the
link and the register no longer send, and the first run was on a slower host.

| Stage | Before | After, JSON | After, binary |
|---|---|---|---|
| Send to peers | 1.24 | 0.69 | 0.72 |
| Decode and render | 1.01, without decoding | 0.79 | 0.55 |
| Send 75 messages | 1.53 | 1.24 | 1.14 |
| Dispatch and timers | 2.73 | 1.60 | 1.63 |
| Status | 0.14 | 0.17 | 0.18 |
| Event loop, TLS receive, HTTP | 4.04 | 2.03 | 2.24 |
| These stages | 10.7 | 6.5 | 6.5 |
| All stages | 30.0 | 14.9 | 15.1 |
| Sleeps of the event loop | 13.8 | 8.4 | 8.5 |

The aim of 3.6 was missed, and was below the floor of this design. `perf` gave about 2.1 ms to the
kernel's TCP calls and polling, 0.5 to uvloop and 0.5 to OpenSSL, before any decoding, rendering or
Python. Going lower needs fewer than 75 sends, such as one stream per sector instead of per
intersection, and that is not how controllers subscribe.

## Rereads

A reread costs about 2 ms of cold CPU, most of it interpreted code on the event loop. An HTTP parser
of our own for that one route might halve it; that was not worth a second parser on a public port.

The read thread scanned a segment's whole index of 115 kB, and released the GIL about ten times. It
now first reads 64 rows around the frame's expected position: 0.69 to 0.52 ms of CPU from a cold page
cache. The effect on latency could not be separated from the host's. A probe of `/healthz` shows that:

| Index | Steal time of the VM | Reread p50, p99 | `/healthz` p99 | Late results |
|---|---|---|---|---|
| Probed, three runs | 0.2% | 2.8 to 3.2, 12.2 to 15.6 ms | 6.2 to 9.3 ms | 0 |
| Probed | 0.8% | 3.3, 17.4 ms | 8.3 ms | 0 |
| Probed | 3.0% | 4.9, 27.5 ms | 12.4 ms | 0 |
| Scanned | 4.4% | 9.9, 78.7 ms | 56.5 ms | 25 |
| Scanned, two earlier runs | Not recorded | 4.0, 21.0 and 6.9, 46.4 ms | | 0 |

A later trace divided a reread's time inside the server, in a run with a client-side p99 of 10.7 ms:

| ms | Receipt to handler | To the read thread | Disk | Back to the handler | Rendering |
|---|---|---|---|---|---|
| Median | 0.41 | 0.24 | 0.41 | 0.22 | 0.27 |
| Mean of the slowest 2% | 2.4 | 0.9 | 2.0 | 3.2 | 0.7 |

No stage dominates. The tail is the wait for frame work at each pass through the event loop, which is the
intended priority. One redundant pass through the throttle was removed; it gained nothing measurable.
Alternating runs gave a p99 of 19.0 and 20.0 ms before that round of changes, and 18.5 and 21.4 after.
Steal time does not explain everything: three runs at 0.2% gave 18.6 to 24.5 ms, with the VM's other
cores busy and a third more CPU time per result than in the traced run.

Heavy reads now cost a point of accuracy, 97.5 against 98.5: the throttle allows 75% of a core, and economy
plans start at 65%. A lower limit was not tried, since workers on 2-core servers are near it without readers.

## Memory

Resident memory had risen in steps during overloads, so the soak now pauses one or two nodes every
15 s. Workers went from 167-169 MiB to 176-178 within six minutes. Two then gained 0.3 MiB in twelve
more minutes, and the third took a last step of 1.4 MiB to the same level. `mallinfo2` and
`sys.getallocatedblocks` showed live memory constant within 1 MiB meanwhile. The largest step follows
the replacement of one 3.7 MB block: the first copy was mapped, and its successors come from the heap,
which keeps room for two. The steps are high-water marks, so nothing was changed.

Concluding that memory was flat was wrong: that soak had one sector. With four replicas per worker,
resident memory still rose by 0.2 MiB a minute at the end of an hour. Over 15 minutes of an
instrumented run it rose by 5.6 MiB, the heap by 4.7 and allocated bytes by 1.1; Python's block count
stopped rising after five minutes. [A later entry](worker-memory.md) has the causes.

## Overload

`benchmarks/overload.py` stopped overloading: three nodes with four sectors now fit on its one core.
It therefore adds busy processes. With 55% of a core, 73% of frames were fused on time and 4% were
late; with 42%, 5% and 22%. Its first version put those processes in their own sessions, which
Linux's autogroups favoured so much that nothing was delivered. Looking for that cause found a real
flaw, although not the cause: standbys' timers always ran before owners', without a bound.
