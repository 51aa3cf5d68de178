# A failover between busy workers is late

**Partly fixed.** Late frames are several times rarer, but survivors near saturation still have single ones.

**Found by** the project's runs on [separate machines](separate-machines.md), and `benchmarks/loaded_failover.py`.

**Cause.** A dead owner leaves three frames. The standby suspected it only for the next one, and only after a decision. On a busy worker that
decision came after the next close, so all three frames waited for a timeout and then for two phases. A frame was also fused until 225 ms,
although its votes then waited for 50 ms in queues.

A slow server that keeps its sectors was not the cause in that benchmark. With one node dead, every quorum needs the slow survivor. With three nodes,
a `SharedWorkers` node whose work took 1.6 to 4 times as long made at most 3 of 360 frames late before this change, and 2 after it.

**Fix.** Only timeouts changed, so the register and its models did not.

- A silent owner is suspected for both later frames, and their rounds start the duration of a usual frame before the close.
- A standby that the failover would make busy suspects it from the second step of the first takeover.
- For 2 s after a takeover, a worker with `ECONOMY` plans fuses only until 180 ms, and waits for uploads only until 155 ms.

Each row is three kills and 576 frames. The last four rows use other instants than the tests.

| Cost factor | Slowdown of a survivor | Late before | After | Abstains before | After | Slowest before, ms | After |
|---|---|--:|--:|--:|--:|--:|--:|
| 1.0 | 1.5 | 24 | 0 | 104 | 20 | 358 | 247 |
| 1.1 | | 0 | 0 | 0 | 2 | 231 | 225 |
| 1.3 | | 2 | 0 | 0 | 2 | 283 | 234 |
| 1.4 | | 5 | 2 | 5 | 2 | 301 | 288 |
| 0.9 | 1.5 | 3 | 1 | 0 | 1 | 283 | 251 |
| 1.1 | 1.3 | 9 | 2 | 17 | 8 | 301 | 261 |
| 1.2 | | 0 | 0 | 0 | 2 | 231 | 244 |
| 1.35 | | 3 | 2 | 0 | 3 | 260 | 273 |

**Cost.** A failover between busy workers that was on time now has about one abstaining frame in six sectors. The first 6 s of a general overload
have 223 late frames of 1,440, as before.

| Also tried | Result |
|---|---|
| The limit of 180 ms on every busy worker | Saturated workers that met their deadlines kept abstaining. |
| Suspicion from the second step at any load | A sudden overload moved sectors between slow workers, and made a frame late. |
| Shed half of the frames from the first takeover | 23 to 40% abstains, and frames of up to 475 ms |
| A takeover that ignores the measured queue | 3 late instead of 2 at a cost factor of 1.4 |
| A limit of 150 or 160 ms | 2 late instead of 5 in the last four rows, for about twice the abstains |

**What is left.** At a cost factor of 1.4, the first takeover of a sector starts at 160 to 180 ms, and its two phases take 50 to 80 ms each.

**Tests.** `test_survivor_that_loses_a_third_of_its_cpu_time_makes_nothing_late` in `tests/sector/test_shedding.py`, whose margin is 3 ms.
`test_failover_between_nearly_saturated_servers_is_on_time` is expected to fail.
