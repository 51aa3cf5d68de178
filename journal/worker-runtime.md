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
