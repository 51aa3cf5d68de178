# Timing of the frame path

The rules for takeovers in this entry were replaced by [a takeover in two steps](two-step-takeover.md).

**Problem.** Frames closed, and were taken over, at fixed offsets that were tuned for nodes in one rack. The median `compact` result took 89 ms, most of it spent waiting for the last few uploads.

Figures are from virtual time, with 25 intersections unless stated.

## Closing a frame

| | Before | Close when nearly complete |
|---|---|---|
| Median latency, `compact` | 88.9 ms | 48.4 ms |
| Accuracy, six seeds | 97.47 | 97.61 |

The link sets the rest: a `compact` frame closes at 33 ms. The `dense` median was 73.5 ms, and is 87 ms with the present codec's larger uploads.

| Accuracy against always waiting until 115 ms | Seeds | Points lost |
|---|---|---|
| `dense` | 9 | 0.12 |
| The field world | 9 | 0.16 |
| 1 Mbit/s | 9 | 0.32, at equal mAP |
| A radio with stragglers | 3 | 0.57, at equal mAP; 12.8% of the bytes are late |

What failed:

- Closing once a millisecond brings under 0.4% of the uploads stayed late after each delay spike (90th percentile 72 ms). At 0.8% it cut off uploads that the link was still sending. The rule uses 0.5%.
- Counting late uploads as lost lowered the usual number of uploads, which closed frames earlier still.
- A pole that is always slower was never fused, so the rule also covers each pole's minimum delay. A new owner then took a spike for such a pole, and closed at 90 to 109 ms.

## Commit

Voters send their votes to each other, and there is no Commit message. A peer learns a value half a round trip after the proposal. Spin found two counterexamples, both a round that outlives its restarted proposer. Checking the proposer's incarnation did not fix it; its own promise must be on disk first. `shared_votes` (2.8 million states) and `shared_three_ballots` (23.4 million) hold.

Two options were rejected on paper. Quorums that let one standby skip phase 1 are slow when that standby is the one that fails. A fast round with two proposers leaves recovery unable to tell which value may have been chosen.

## Takeover

Without radio spikes, the slowest frame takes 89 ms when the owner is killed, 68 ms for a standby, and 92 ms with kills and pauses. Real processes on a loaded, shared host gave a median of 49.5 ms and a maximum of 115 ms.

| Points lost without faults, at a round trip of | 30 ms | 60 ms |
|---|---|---|
| The close leaves time for evidence that the owner is late, then a takeover | 0.86 | 2.1 |
| A takeover may race the owner to the third member; requests for relays are pipelined | 0.3 | 0.17 |

**Congestion.** Shorter timeouts add rounds when the nodes are merely slow. The timeouts therefore include the time that heartbeats spend in queues. Late frames of 600, in the model of `tests/replication/test_congestion.py`:

| CPU time per input | 4 ms | 5 ms | 6 ms |
|---|---|---|---|
| Fixed offsets | 10 | 56 | 128 |
| Measured timeouts, first draft | 0 | about 545 | about 560 |
| Now | 0 | 7 | 43, 81 and 599 in three seeds |

**A node that sends but cannot receive** made frames take up to 800 ms on separate machines. Its empty relays kept the owner waiting, its phase 1 preempted the owner, and the retry was postponed as if for overload. With those fixed, 200 intersections on three 2-core servers had no late `compact` result (slowest 201 ms).

**Three errors that only distance shows.** An owner retried half a round trip after a standby's Prepare, and so preempted its Accept: 326 ms at a round trip of 60 ms, now 238. A distant standby took the other standby for dead, because two near members do not send it their votes: 284 ms, now 236. With a third member 110 ms away, a standby raced a near, healthy owner before its close, and published frames without tokens.

## Not solved

- With `dense` on those servers, one to three sectors' frames were late (up to 291 ms) at the start of two of four such faults. The faulty owner is not silent, so its standby closes only at 195 to 225 ms.
- The register's CPU time did not fall. A frame still takes 12.6 inputs and 6.2 messages, against 12.7 and 6.3.
