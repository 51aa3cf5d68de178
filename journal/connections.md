# Connections and periodic work when a node fails or returns

## Problem

On three 2-core VMs, frames were late after a node's return, although loopback runs showed nothing.
[A trace](node-return.md) found the returning node 96 to 100% busy for one or two seconds. This entry covers the
runtime's share: connections, congestion control and periodic work.

Loopback nodes serve plain HTTP, which hid the largest item. These measurements used a network
namespace with a non-loopback address, three workers with four sectors each, and no poles.

## Changes

| Change | Before | After |
|---|---|---|
| Pace TLS handshakes by their CPU time | 120 reconnecting subscribers: 87 to 98% of a core for 0.4 to 0.6 s | 41 to 50% for 1.4 to 2.6 s |
| No TLS session tickets | 3.1 to 3.5 ms per subscriber, 4.5 to 4.9 per peer | 0 to 0.6 and 0.5 to 1.5 ms less; one of six pairs showed no gain for peers |
| The client retries a failed replica without asking for the route | With 100 subscriptions, a failure added 0.15 core to the two survivors | 0.08, measured at the same time; both include the sectors that they take over |
| Update each sector's status in turn | 3 to 5 ms in one piece, each second | A quarter of the sectors at a time, but 0.33 instead of about 0.18 ms per sector and frame in total |
| Reno on commit links | See below | |

**A handshake took 3.5 ms, where the accept loop assumed 1 ms** and waited 2 ms. The machine's OpenSSL
configuration prefers P-384 for key exchange, for which OpenSSL 3.0 has no fast code; with X25519 the
server needs 0.3 to 0.4 ms. Choosing the curve ourselves would be the largest gain here, but it
overrides the operator's policy, and excludes post-quantum key exchange on newer systems. So the loop
now waits twice the CPU time that it measured. The cost is that every new connection to a returning node
waits behind the subscribers for up to 2.6 s. A backlog can now outlast a client's timeout, so
connections that the client has closed are dropped without a handshake.

**BBR delayed votes.** It is these machines' default. On the VMs, the two slowest frames without a fault
(186 and 206 ms) coincided with 190 ms in which one connection's delay rose from 2 to 63 ms, with idle
CPUs and no retransmission. It recurred after 10.25 s, which identifies BBR's RTT probe: four packets
per round trip of 5 to 8 ms carry 0.8 MB/s, and the link was offered 1.1.

I had wrongly cleared BBR, using a mock tunnel that held packets for up to 3 ms. It never showed the
probe, probably because Linux skips it on a connection that has nothing in flight between messages.
Delivery time of 20 messages a second, p50 and p99 in ms:

| Message, loss | BBR | Reno | BBR, minimum RTO of 20 ms | Reno, the same |
|---|---|---|---|---|
| 12 kB, none | 1.5, 7.0 | 1.4, 6.8 | 1.5, 7.0 | 1.5, 7.4 |
| 50 kB, none | 1.9, 7.4 | 1.8, 7.8 | 1.8, 8.9 | 4.9, 13 |
| 12 kB, 0.5% | 1.5, 13 | 2.6, 15 | 1.5, 35 | 2.8, 14 |
| 50 kB, 0.5% | 2.5, 17 | 8.5, 37 | 2.6, 17 | 13, 38 |

So Reno is worse between servers that lose packets. The VMs retransmitted about 65 segments in 450,000
packets, faults included. CUBIC measured like Reno, but an unprivileged process may not always select it.
Selecting Reno before the connection opens would save another 0.3 ms, presumably BBR's leftover pacing;
that needs our own address resolution. Bulk links and subscribers keep the system's default.

## Examined and left alone

| Suspect | Finding |
|---|---|
| A minimum RTO of 20 ms instead of 200 | It cut Reno's worst case at 0.5% loss from 245 to 60 ms. But slow start after idle then follows every frame, which costs 3 ms without loss |
| Kernels or modules loaded on first use | No kernel, and only `encodings.idna` with `stringprep`, before the replicas start |
| Garbage collection | No full collection. One of 3 to 5 ms after a start, then 2 ms at most while frames flowed |
| Page faults in a new worker | 1,400 to 2,200 and 7 to 25 ms per replica that it constructs. No later step took over 16 ms |
| Bulk data ahead of votes | They have separate connections |
| uvloop deferring writes to the end of an iteration | Version 0.24 writes at once |
| Fewer packets | On busy commit links 92 to 96% of the segments carry data. A result takes one segment and one ACK |
