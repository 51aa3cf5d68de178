# The testers' reproductions after 0.4.0

Tester models wrote 102 reproductions against 01a55688. The work of 0.4.0, which CI had refused, was still in the checkout, so we committed it unchanged (36e8ef54) and built on it. Three new testers then reviewed it, and found 18 bugs.

Several scripts rely on behaviour that has since changed on purpose. They need these adaptations, none of which loosens what they assert:

| Change | Adaptation |
|---|---|
| A zone calls until a moving road user has been seen in it, so an adapter may never log "follows results". | Set `no_activity_s = 300` in the controller file. `signals/restarted-primary-drops-calls` needs a car that drives into its zone; it last held before standing objects stopped vouching. |
| The archive's paths have `shard=` for `sector=`. | Rename them. |
| `map set` asks before it removes a feature. | Pass `--yes`. |
| Intersections that are added after a restore get new IDs. | Give `former_intersection_id`. |
| `import-volume` exits 1 if it leaves anything behind. | Accept that status. |

The mock controller of `signals/priority-stays-for-unobserved-bus` must also answer the adapter's poll of the request's status.

## All scripts on 92a1e520

The list names 104 scripts. Each ran on one core of a machine with a load of 30 to 90, and 98 held at once. Two more held once their set-up was adapted as above, and still fail on 01a55688. The other four judge lateness:

| Script | Result |
|---|---|
| `history/known-26-overload-collapse`, `history/known-27-fault-during-overload` | Every outcome was late. They also fail on cores of their own. |
| `limits/pole-change-late-in-large-sector` | 60 frames were late or missing. |
| `signals/large-gtfs-feed-stalls-adapter` | One gap between writes took 0.52 s. |

On four cores, at a load of 25, the feed held, and the pole changes made 2 frames late by up to 18 ms. That one was not repeated on an idle machine.

## Two signal scripts

`signals/priority-stays-for-unobserved-bus` timed out because its mock controller's thread died of a `KeyError` at the adapter's first poll of a request's status. The mock now answers `prgPriorityStatusControl` and the buffer.
The request then ends 1 s after the blindness, in 2 of 2 runs, and the control holds. On 01a55688 it still ends 4.5 s after the bus has passed.

In `signals/restarted-primary-drops-calls`, the car now drives into its zone. Neither call has a gap, in the run and in its control. On 01a55688 the gaps are 8.1 and 41 s.

## All scripts on the source of 0.4.1

With the same adaptations, on one core each at a load of 20 to 40, 100 of 104 held at 71efbf4f. The other four judge lateness, and ran again on three or four cores each:

| Script | On one core | On more |
|---|---|---|
| `history/known-26-overload-collapse` | All 2,500 outcomes were late. | The same |
| `history/known-27-fault-during-overload` | 175 to 250 were late at each of eight faults. | 75 at one fault, and none at the others |
| `limits/pole-change-late-in-large-sector` | 96 frames were late or missing. | None in one run, and 2 in another, by up to 63 ms |
| `signals/large-gtfs-feed-stalls-adapter` | One gap between writes took 0.60 s. | It held, with 0.35 s. |

The machine was never idle for these. On the same source, 2,000 register and 2,000 accident schedules passed, and [2 of 6,000 compound ones failed](bug-vote-of-a-new-member-is-not-used.md).
A tester model's upgrades on real processes passed 24 of 24 checks from 0.3.0, and 28 of 28 from 01a55688. On two cores, with a fresh clone and no kernel cache, `make run` took 265 s and `make test` 523 s more.
