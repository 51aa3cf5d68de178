# CI in stages

CI refused 0.4.0 twice, and failed once on 01a55688. A reviewer model traced three causes.

| Failure | Cause | Fix |
|---|---|---|
| `test_real_clock_replay_scores_like_the_virtual_one` | A stall of the disk that all three nodes share. One of 0.7 s reproduces both refusals. | It runs alone on a tmpfs. It requires exit status 0 and no violation again, and the scores must agree within 1 point instead of 10. |
| `keys retire-authority` | A race in the product | [bug-stale-status-after-a-change.md](bug-stale-status-after-a-change.md) |
| `test_restore_loses_later_results_and_keeps_revocations` | The test demanded one gap | 0.4.0 had replaced it. Its form is stricter than the reviewer's, since it requires the frames before the last backup, not the first, so it stays. |

**The wrong fix.** Tolerating late results and invalid runs only moved the first failure to the next assertion, because a late result counts as missed.
It also removed the only test of the deadline on real processes.

## Stages

Compilation, linters, bounds checks, CPU-bound tests, tests with timeouts, and runs with deadlines now follow each other.

Many tests without a cluster also have real timeouts, and shared the cores with 44 CPU-bound workers. To find them we subtracted CPU time and
waits for a core from each test's wall time. Nearly all that remained was in seven directories, which `tests/conftest.py` marks as a whole, so a new test
there is safe by default. Nine other modules carry the mark themselves.

The cluster stage stays on a disk, for direct I/O and real syncs. A skip fails CI, since a missing program had passed silently.

A late change of the objects' scores failed two more runs, [once through a threshold of the adapters](bug-cluttered-positions.md) and once through a unit test of the score.
Run `tests/fusion` whole, and search for a score's thresholds, before changing it.

## Restored checks

| Check | Now |
|---|---|
| A peer's refusal of a revoked token | Strict again, which showed [a bug](bug-revoked-token-after-a-peer-connects.md). |
| `test_forked_pole_keys.py` | Restored unchanged. |
| The reasons within a pause of two nodes | The old form, `== {OUTAGE}`, fails since 0.4.0, where the primary that keeps running saves real results for up to 1 s. It now holds for the sectors of the paused primaries, and the others may have only results or `outage`. |
| Bounds checks | They cover `tests/sector`, which has the parsers of uploads. |

## A failure that a warm cache hid

CI failed on 6971c326 while it compiled the kernels. A new `internal_kernel` called one that allocates, and Numba compiles a callee with its caller's setting unless it is already cached. Every checkout had it cached. It is now a `kernel`, and the runs on ee86ac6c and d2c92c42 followed.

On c8e063e7, `make run` and `make test` passed from a fresh clone on two cores, in 66 s and 8.8 minutes. The kernels came from a shared cache, and ten tests skipped, probably for want of their servers.
