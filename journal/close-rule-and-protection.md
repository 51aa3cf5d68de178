# When to close a frame, and whether to protect uploads

## Close rule

With 10% loss and 100 poles something is always missing, so waiting for everything means waiting to
the limit. A median latency of 100 ms needs a close by 75 ms, and under 2% late bytes on a bad radio
needs one after 105 ms. `python -m experiments.planner --studies close`, 16 seeds; each cell is
accuracy, late bytes and median close in ms:

| Rule | `compact` 20, default | `compact` 20, stragglers | `dense` 20, stragglers | `compact` 1, stragglers |
|---|---|---|---|---|
| Optimal stopping (shipped) | 97.89, 1.9%, 75 | 97.84, 0.1%, 115 | 97.65, 6.7%, 115 | 97.47, 11.9%, 115 |
| Timeout 55 ms | 96.93, 5.3% | 93.93, 24.0% | 88.68, 48.9% | 83.15, 69.2% |
| Timeout 75 ms | 97.32, 3.7% | 95.50, 14.9% | 94.50, 19.4% | 91.76, 49.1% |
| Timeout 95 ms | 97.66, 1.4% | 97.15, 6.0% | 96.36, 14.3% | 95.80, 27.2% |
| Wait for everything | 97.93, 0.0%, 115 | 97.84, 0.1%, 115 | 97.56, 6.7%, 115 | 97.47, 11.9%, 115 |

No timeout meets both targets. The rule gains no accuracy over waiting; it closes 40 ms earlier when
that costs nothing.

The first version had one delay histogram with a memory of 5 s, and its median close on the default
radio was 115 ms in a nine-intersection test. Repeats and sector-wide spikes both inflated the tail
that it expected of a lost datagram. Separate histograms with and without a repeat, a memory of 20 s
and a weight of 0.05 for frames inside a sector-wide spike brought it to 75.

When the last close moved from 140 to 120 ms to give takeovers more time, a full link could no longer
drain before it. Granting 89% of the budget cut late bytes from 9.7% to 1.4% and raised accuracy from
95.2 to 96.2 (one virtual run of 8 s at 0.25 Mbit/s). The cost is that a link faster than its budget
is also limited to 89%; measuring the usable share would fix that.

## Protection

`--studies protection`, on the straggler radio; each cell is accuracy and Mbit/s sent:

| Protection | `compact` 20 | `dense` 20 | `compact` 1 |
|---|---|---|---|
| None | 97.83, 1.60 | 97.51, 9.77 | 97.49, 0.86 |
| Always repeat | 97.92, 3.09 | 97.51, 14.87 | 97.18, 0.84 |
| Always parity | 97.92, 3.12 | 97.54, 14.93 | 97.20, 0.84 |
| Selective repeats from spare budget (shipped) | 97.84, 1.65 | 97.65, 9.81 | 97.47, 0.86 |

Protection was expected to matter at 15% loss and does not: four poles see most objects, and a pole's
next token has nearly the same error as the lost one. Parity equals a repeat when an upload is one
datagram. At 40% loss repeats do pay (97.06 to 97.58 at `compact` 20, tuning seeds), so they stay
for poles with heavy loss. The planner never grants parity.

## Why `dense` closed late

Its median latency was 130 ms against 89 for `compact`. 123 KB take 49 ms of a 20 Mbit/s link, so the
last uploads arrived 69 to 74 ms after capture, around the batch at 72. Once the rule pays for passing
75 ms, waiting until 115 is nearly free. The replay loop, which looks at 75 ms, shows the edge: 95% of
frames closed by then at 9.7 Mbit/s, and 68% at 10.6. With [fewer bytes](planner-cpu.md) the median is
89 ms, and late bytes on the straggler radio fell from 7.9% to 4.1%. The rule did not change.

## A blank frame after lowering a budget

The fault matrix showed one blank frame when a `dense` site went from 20 to 2 Mbit/s, and we suspected
the change of epoch. The frame came 5 s later. A sector-wide spike of 97 ms lasted three frames, so only
uploads sent in the first 15 ms arrived. Those were the largest uploads of the same busy intersections
each time, and 13 others abstained. Any site with a binding budget had this fault.

Now each intersection sends its smallest upload first in one frame of three. The case passes, with 16
abstains instead of 48. By itself, on 32 seeds, abstains fell from 0.08% to 0.02% with `dense` at 3.5
Mbit/s and from 0.31% to 0.28% with `compact` at 0.25, with no loss of accuracy.

An audit on slow machines found a related fault. An owner with slow commits closed by 95 ms to avoid a
takeover, even when a spike had delayed every upload. It now waits if three quarters are missing.
