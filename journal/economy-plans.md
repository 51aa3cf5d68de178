# Cheaper plans for a busy server

## Problem

On three 2-core VMs, `dense` missed deadlines in fault runs that `compact` nearly passed. Every packet
costs those VMs about 24 µs on each end, so we counted packets as well as CPU time. The only cheaper plan
was thinning, which cost 1.8 points with `compact` and 3.0 with `dense` at half the uploads, and still
ran the greedy and replicated its hints.

Packets (kB) per sector-frame at 20 Mbit/s, from `benchmarks/packets.py`. The sums count a packet between
replicas twice, and include hellos and small messages.

| Before | `compact` | `dense` |
|---|---|---|
| Uploads that arrive | 92 (18) | 93 (78) |
| Grants | 25 (3) | 102 (48) |
| Relayed uploads | 6 (8) | 27 (38) |
| The value, to each of two peers | 7 (10) | 20 (28) |
| History copy, in the 2 s after a return | 22 (31) | 20 (28) |
| Sum: healthy, primary dead, returning | 167, 150, 227 | 337, 295, 389 |

## No relay while a member is down

Uploads go to two receivers so that a standby can take a frame over with tokens. With the third member
down, a takeover needs the owner's vote, so that protects nothing, and it loads the survivors when they are
busiest. Sending everything to the owner took the sums with a dead primary from 150 to 136 with `compact`,
and removed 54 of the 295 with `dense`.

## Standing grants

Accuracy is from the replay loop on tuning seeds, six unless stated. Differences under 0.2 are noise.

**Alternate frames.** Thinning had changed the uploading poles once a second, because a window grant
covered all of its frames. An object that only the resting poles could see then went unobserved for that
long. A mask in the hint now lets two pairs of poles alternate under unchanged windows. With `compact`, half
the uploads cost 0.4 points instead of 1.8. This was the largest gain, and we had not expected the turn's
length to matter so much.

**Ranking by staleness.** Equal shares filled by confidence had cost `dense` a point at 9.6 Mbit/s
([planner-cpu.md](planner-cpu.md#window-grants-for-dense)), because quiet poles filled their share and busy
ones needed more. A pole now sends a token when its weighted age passes a threshold, so its bytes follow its
traffic.

| `dense` | Accuracy | Hazard AP | Mbit/s | Uploads |
|---|---|---|---|---|
| Greedy | 98.52 | 96.2 | 6.7 | 103 |
| First guess at the weights: all poles | 97.94 | 94.6 | 10.6 | 120 |
| Three poles of four | 97.74 | 94.1 | 7.3 | 86 |
| Two of four | 96.54 | 91.9 | 5.7 | 63 |
| Tuned weights: all poles | 98.31 | 95.3 | 8.6 | 107 |
| Three of four | 98.22 | 95.0 | 7.8 | 90 |
| Two of four (`ECONOMY`) | 97.75 | 93.7 | 6.2 | 70 |
| And a threshold of 2.5 instead of 1.6 | 97.17 | 91.9 | 5.3 | 59 |
| Or one datagram per upload (`MINIMAL`) | 95.95 | 90.1 | 4.7 | 49 |

The weights came from three rounds of 48 mirrored random perturbations of 15 parameters. They favoured
confident tokens and distant radar views. The distance that a token had moved, its change of speed, its
precision and a weight for pedestrians and cyclists showed no consistent effect, and were removed. A first
search was wasted: some samples valued an unsent candidate below the threshold, so it was never sent.

Nearly all of the loss is hazard AP, since a pole does not know which objects are in a conflict. With
`compact` the ranking drops a third of the remaining tokens for 0.2 points (12 seeds); one rule for both
bundles was worth that.

**Pacing.** On VMs the first version abstained 20 times as often as the greedy, half of it in delay spikes.
The pole that sends first was the same at every intersection, so every other frame had no early upload and
the rest had a queue of 25. Splitting them between even and odd frames cut abstains with `dense` from 0.010%
to 0.001%, and from 0.070% to 0.019% on the `stragglers` radio (12 seeds).

## Result

CPU times are from two runs each of `benchmarks/server_stages.py` on a busy host, with the mode forced.
The greedy in them still had the price per upload that is listed below.

| Per sector-frame | `compact` | `ECONOMY` | `dense` | `ECONOMY` |
|---|---|---|---|---|
| Accuracy, 12 seeds | 98.62 | 97.94 | 98.21 | 97.59 |
| Packets: healthy | 167 | 112 | 337 | 175 |
| Primary dead, before and after both changes | 150 | 88 | 295 | 108 |
| CPU, ms | 17.3, 15.6 | 15.4, 13.0 | 21.2, 16.3 | 17.6, 15.0 |
| Mean CPU and healthy packets, ms | 20.4 | 16.9 | 26.8 | 20.5 |

`ECONOMY` brings `dense` to the cost of `compact`. It saves 24% and 17%, against an aim of 30%: what
remains is mostly the event loop, the register, the disk and publishing, which no plan changes. The loss
varies by seed. In these real runs of 10 s, `compact` lost 1.9 points. In one virtual run,
herds cost `ECONOMY` a further 1.5 points with `dense` and 0.3 with `compact`.

## Not kept

| Option | Result |
|---|---|
| `ECONOMY` from a share of four tokens | A review measured 91.4 instead of 98.2 with `compact` at 0.7 Mbit/s, and 88.4 instead of 98.4 with `dense` at 5. A window holds at most an equal share, so the skipped frames waste half of a binding budget. It now needs 16 tokens. |
| Charging the greedy six tokens for each upload | 88 uploads instead of 103, but 98.05 instead of 98.21 (12 seeds), and as many grant datagrams, which also carry the previous frame's copy |
| Hints that only the proposer holds and sends | Not built. It would save about 38 packets, but grants would no longer survive an owner whose downlink fails. |
| Three quarters of the uploads to the owner | Not built. It would save 27 packets while all members are healthy, and leave a takeover one pole per intersection. |
| A new planner assumes that no pole is overdue | Its first plan in a unit test was still twice the usual size. We attribute that to its missing record of pending grants. |

So with the greedy and all members healthy, `dense` costs about what it did.
