# A move between workers could let two epochs plan one frame

**Found by** a model that reviewed the [inherited fence](bug-worker-move-removes-fault-tolerance.md), and added it to the Spin models. It was not shown on real processes.

**What holds.** `register/worker_moves` finds no second outcome and no lost one, with any restart passing on its bound and any one disk lost. By reading, the bound is stored after the run's last input and before its port is released,
each start consumes it, and a failed run stores none. The rule of two proofs does not depend on the fence.

**What did not.** The fence had a second job, which the move overlooked: its 1.3 s also outlast the grants of an epoch that the replica has missed or forgotten. `settings.pml` gave two counterexamples to `grant_budget` (P4).

| In the move | Then | Fix |
|---|---|---|
| The disk is rolled back without a trace, to before an epoch. | The new run at once serves the old settings, with a peer that has missed the epoch. | The bound names the epochs, and lowers the fence only of a run that knows them. |
| The newest votes are lost, and were cast without an epoch. A held vote is lost even with an intact disk. | The new run learns the epoch, sees no vote that depended on it, and does not pause. | The bound carries the highest frame, from which the pause counts. |

The bound also covers a pause that is only in memory. The model does not need that within its bounds, but it costs nothing.
A script of the first case broke the budget in 1 of 12 seeds before, and in none after. Both cases need a missed epoch besides the move.

**Rejected.** A pause could count from the inherited fence instead. That can lie 1.3 s ahead, or much further after a wrong clock, and would pause for epochs that came on time.
With five frames, `settings/worker_move` did not end in five minutes, so it has three. Both counterexamples fit.

**The same review** found nothing in two other late changes. The test for `NO_BALLOT` and the earlier takeover in an overload only choose when a round starts, and any round is safe at any time.
The latter also chooses between `outage` and `overload`, but only for a value that phase 1 has left free.

**Cost.** None. The bound is in memory only.

**Tests.** `test_move_that_forgets_an_epoch_uses_one_budget`, `test_next_run_pauses_for_an_epoch_that_the_previous_one_has_missed`, and six checks in `spec/`.
