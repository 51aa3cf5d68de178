# Test tiers and test time

## Problem

`make test` did not finish in 78 minutes on two cores, and CI took 19 to 22 minutes on 32. A sample of the 4,273 tests
extrapolated to 77 CPU-minutes without the 299 cluster tests. Fifteen minutes on two cores, less installing and compiling,
leave about 18 CPU-minutes. So the tests had to become cheaper, and `make test` had to run a part of them.

## Cheaper tests

| Change | Before | After | Kept |
|---|---|---|---|
| Fork nodes from a preloaded process | 3.7 CPU-s per start | 0.3 CPU-s; a cluster is ready in 1.4 s, a restarted node in 1.2 s | Yes |
| Fork commands | About 1 s each | 0.46 s for `--version` | Yes |
| End a forked command without finalizing the interpreter, which copies the preloaded heap | 0.46 s | 0.05 s | Yes |
| Simulate no world under `DetectorCluster`, which ignored it | 1.33 s with one pole, 2.62 s with four | 1.07 s and 2.36 s, with identical outcomes | Yes |
| Python floats in place of NumPy scalars in `DetectionSite` | 4.81 s for four scenes | 4.69 s | No: within the noise |
| One replica under fusion scenes | | At most 10% less; not built | No |

The fork server costs each test worker 6 s once. Scripts that patch a node (`python -c`) are not forked, because a patch
of a module that has already been imported elsewhere could silently plant no fault. With a start of 1.4 s, sharing more
clusters between tests would gain little and couple them. The cluster tests now mostly wait for frames and timeouts.

**The wrong guess was Paxos.** Fusing took about 13% of a scene, and the rest was blamed on its three replicas. Timers around
the stages of a 30 s `DetectionSite` scene, which takes 3.97 s, show otherwise:

| Stage | Seconds |
|---|--:|
| The poles' detection encoders | 1.33 |
| The poles' agents, submitting frames | 0.53 |
| Fusing and planning | 0.48 |
| The owner's ingest, grants and register | 0.34 |
| Both standbys | 0.38 |
| Generating and checking detections | 0.47 |
| Garbage collection | 0.01 |

A single replica would need a stand-in for the register, or a group with members down, which routes uploads differently.
That would change every scene's inputs for a tenth of its time. The largest cost is the encoder's NumPy calls on small arrays.

## Selecting the quick tier

| Option | Judgement |
|---|---|
| A `slow` marker | Needs an edit in most files, and nobody marks a test that has slowly grown. |
| A time limit per module, at run time | A different set runs each time, so the tiers would not be complementary. |
| The first case of every function | Measured with each case stopped after 3.5 CPU-seconds: 9 minutes on four cores. |
| Recorded durations per function, and the manual's table of promises | Chosen. It is deterministic, and an outdated record costs only time. |

The first recording used wall time, and was discarded: on shared cores it measured the other load. CPU time would miss the tests
that sleep. The record is wall time minus the thread's wait for a core, from `/proc/thread-self/schedstat`. A child process's waits are still included.

From a fresh clone with empty caches, on two cores of a busy 32-core VM, `make test` took 11 min 32 s: 1:27 to install, 3:47 to
compile, and 6:18 for 2,087 tests, beside which 15 cluster tests took 4:18. A later commit took 12 min 59 s, with 5 minutes of compilation.

## CI

Bounds-checked tests used to run first, and cluster tests by file, on 8 workers. Now the quick tier, the slow tier, the linters, the bounds-checked
tests and the newest Python's compilation all start together. Only tests of one module-scoped fixture stay on one worker, and the longest work starts first.
All work but the cluster tests runs at nice 19. The kernels' tests still run twice, because bounds checks change the generated code.

Priority matters: with five clusters, two browsers and a compilation on four cores at equal priority, two tests of
`test_power_loss.py` failed, because the killed node was not restarted, or no loss was noticed, within the run's 6 s.

### Cluster tests run alone

That overlap took 11 minutes, but it failed a release's CI in two tests, and other runs in a third. Priority does not help against the host:
with all 32 cores busy, the VM had up to 50% steal, which delays a process of any priority.

| Test | Cause |
|---|---|
| `test_real_clock_replay_scores_like_the_virtual_one` | One stall of 109 ms made the run invalid. The 99th percentile of 41 frames is their maximum. |
| `test_restore_loses_later_results_and_keeps_revocations` | The test was wrong; see [replaced-tests.md](replaced-tests.md#frames-in-flight-during-a-backup). Six of 29 runs failed on a loaded machine. |
| `test_power_loss_of_all_nodes_loses_results_only_without_o_dsync` | It reread 65 results instead of over 80. That equals the 11 frames before the power loss, so the nodes probably needed over 3 s to restart. |

The cluster tests now start when all other work of their tier has ended, and nothing runs at a lower priority.
