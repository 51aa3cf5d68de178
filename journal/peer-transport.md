# A datagram transport between servers

## Problem

With one node down and 0.5% loss between the survivors, two of four runs on real machines had late
results, up to 388 ms. Each was one TCP retransmission timeout. Frame traffic is the worst case for TCP:
a short burst and then 100 ms of silence, so no later segment reveals the loss of the last one.

## Options

| Option | Cost of one lost packet | Verdict |
|---|---|---|
| Lower TCP's minimum timeout | A few round trips | Needs a route attribute, and so root, or a socket option of recent kernels only |
| Send every message on two connections | None | Twice the bytes and the wake-ups, and each connection still stalls for 200 ms after a loss |
| QUIC through aioquic | A probe timeout and a round trip | Interpreted work for every packet, and an acknowledgement wakes the sender |
| Send every datagram twice | None | Twice the bytes; a block of 14 packets still fails with probability 3.5e-4 at 0.5% loss |
| Reed-Solomon parity (chosen) | None | With two parity packets, 14% more bytes and a probability of 7e-5 |

Only the last was built; the other rows are reasoning and arithmetic.

## Decisions

- **Encrypt blocks, not packets.** One cipher call replaces fourteen. A packet is then unauthenticated
  until its block is complete, which is also true of a TCP segment under TLS.
- **No acknowledgement packets on a clean link.** Each would wake a worker. Reports ride on the blocks
  that flow anyway, and a steady exchange sends nothing else. The price is that the first loss of a
  *whole* block on a clean link waits for the next block, up to 128 ms. The third replica covers that
  time, which is why a missing peer switches to early probes.
- **No round-trip estimate.** A block is repeated when the peer reports having received a later one.
  An early probe produces such a later block, whatever the distance.
- **Keep TLS as the second path.** Existing sites have not opened the new ports, and a large message
  would overflow a default socket buffer.
- **Segmentation offload.** A block takes one `sendmsg`, and on loopback one buffer at the receiver.

## Results

`python benchmarks/peer_loss.py 7101` runs three seeds of 60 s in virtual time. TCP is a model there.

| Case | Late of 1,800 with TCP | Slowest | Late with datagrams | Slowest |
|---|---|---|---|---|
| One node dead, 1% loss | 14 | 337 ms | 0 | 138 ms |
| One node dead, 5% loss | 215 | 802 ms | 0 | 138 ms |
| 60 ms round trips, 0.5% loss | 14 | 596 ms | 0 | 149 ms |

One sector on real processes had no late result either, in one run each: with one node dead and 1% or
3% loss, and with 60 ms round trips, 0.5% loss and a killed owner, whose slowest result took 238 ms.

On loopback, sending and receiving take about as much CPU time as TLS did. The cost on a network
without segmentation offload, such as a tunnel, was not measured by itself.
