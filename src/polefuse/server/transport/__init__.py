"""The datagram transport between workers, as state machines without I/O.

How a lost packet is replaced
-----------------------------

The messages that a worker has for one peer at one moment form a block. The block is split into
packets as large as the segments of the TLS connection, from 1,200 to 9,000 bytes, and Reed-Solomon
parity packets are added. The receiver can restore the block from any packets that are as many as
its data packets. It delivers each block when it is complete, even if an earlier one is still
missing.

Every block also tells the peer which packets are still missing, and the peer sends those again. So
that the loss of a whole block is noticed, an empty probe follows the last unacknowledged block.

The path MTU can fall without an ICMP error. If all packets of a block are lost, it is repeated in
packets of 1,200 bytes, which the following blocks use too. A padded probe then tests the full size
every second, and its acknowledgement restores it.

State of the link:
- Normal. Parity packets: 1. Probe after: 128 ms, or 500 ms after heartbeats alone.
- Either worker saw a loss in the last minute, or the sender misses one of its peers. Parity
  packets: 2, and 1 more per 32 data packets. Probe after: 4 ms, or 32 ms without a loss while the
  sender is over 50% busy.

A loss that parity covers costs no time. A larger one costs the wait for the next block or the
probe, and one round trip. After a second without an acknowledgement, messages go over TLS until a
probe is answered. So does a message that exceeds 230 kB or an eighth of the receiver's socket
buffer, and anything beyond 2 MiB of unacknowledged data. The transport has no other congestion
control, since the frame rate fixes its traffic.

Security
--------

Each end draws a new AES-128-GCM key and a 64-bit channel ID for every TLS connection, and sends
them over it. A block is encrypted and authenticated as a whole, with its sequence number as the
nonce, and each number is accepted once. Someone who can read the traffic can corrupt blocks, as
they could reset a TCP connection, but cannot read, forge or replay a message.
"""
