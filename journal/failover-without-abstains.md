# Failover without abstains

## Problem

Three frames are already planned when a primary dies. If their uploads go to the dead node, the standby
can only predict from the last outcome, for two frames, and must then abstain.

## Options

- **Plain takeover** (`routing = "owner"`).
- **Spread and relay** (`routing = "spread"`): datagrams rotate over the three replicas, which relay them
  to the owner. Standbys exchange theirs only when a frame is overdue, so they still hold two thirds.
- Sending every datagram to two replicas was not built: it halves a budget that binds.

## Measurements

`benchmarks/routing.py` forks a virtual run at each kill, so that the same second is scored with and
without it. Restarting the node within one run, our first method, needed nine simulated seconds per kill.

| `compact` / `dense`, 20 Mbit/s | Plain takeover | Spread and relay |
|---|---|---|
| Points lost in the second after a kill | 10.6 / 12.2 | 0.3 / 0.4 |
| Frames without their own tokens, per kill | 3.0 / 2.9 | 0 / 0 |
| Median latency in ms, virtual | 87 / 88 | 89 / 90 to 130 by seed, cause not found |
| KB between nodes per sector-frame | 41 / 121 | 52 / 209 |
| Server ms per result, first version, `compact` | 1.61 | 1.91 |
| Server ms per result, with batches | 1.20 / 1.51 | 1.23 / 1.53 |

The CPU figures are single pairs of real runs on a shared host. Another plain run gave 1.14, and its
partner was invalid; both `dense` runs missed deadlines. So we put the cost between 1 and 8%.

Spread and relay became the default. It also needs no handover when a primary loses only its poles.
The default later [dropped to two receivers](link-roofline.md#two-receivers). In three alternating
runs on a busy host, `pair`, `spread` and `owner` then took a median of 0.53, 0.59 and 0.48 ms per result
with `compact`, and 0.72, 0.72 and 0.70 with `dense`.

## What went wrong on the way

- We expected the lost third of the tokens to cost accuracy, and the first version lost 2.5 to 3.5
  points. Giving the standby the dead owner's fusion object removed the loss in every frame after the
  first, so the tokens cost nothing: hazards were poorly predicted from seeded slots. Fitting fusion on
  episodes that include seeding fixed it, and no fusion state has to be replicated.
- One frame in 600 had no tokens: the new owner's close rule had never seen a sector-wide delay spike,
  and closed during its first. A granted frame now stays open while nothing has arrived.
- Relaying every 7 ms made spreading cost 18% more CPU time. [link-roofline.md](link-roofline.md)
  describes the batches that replaced it.
- A standby's worker may be fusing another sector when its batch is due. The owner therefore waits up to
  15 ms for each receiver's message, which is sent even if it is empty.
- With `dense`, more frames close at the last batch than under plain takeover. We suspected that relayed
  arrivals reach the close rule out of order, but sorting them changed nothing.
