# Suspended machines set the group clock back

**Found by** a tester model, on real processes whose monotonic clocks it stopped during a pause. No real machine was suspended.

| Suspension | Before | After |
|---|---|---|
| Two nodes in turn, for 0.7 s each | 280 of 436 outcomes late, by 750 ms | None of 434 |
| Two nodes at once, for 8 s | All late, and dated 8 s too early, until all nodes restarted | None of 880 |
| One node for 8 s, with another down | All late, and then only `failover` abstains | None of 880 |

**Cause.** The group's time is held on the monotonic clock, so that a step of the wall clocks moves nothing. To a resumed machine, its right wall clock looked like such a step.
It recognized a suspension only above 5 s, and only after two running peers had corrected its group clock.

**Fix.** Heartbeats already carry the sender's monotonic clock. A member skips as much time as both its wall clock and a peer's monotonic clock have gained on its own.
One faulty clock of either kind therefore moves nothing. It does so before it answers that heartbeat, so the running peer never sees a clock that is provably behind.

With that alone, the third case had 52 `no_evidence` abstains. Before its first heartbeat, the resumed node had set the clocks of some poles back, and a pole sends nothing twice for one frame.
For up to 1.6 s after its wall clock has stepped ahead, a node therefore answers no hello. It also answers 503 instead of 404 for the frames in between.

**Rejected on paper.** Following a peer whose anchored clock agrees with the own wall clock needs no state. But one peer that has followed a wrong clock would then end the 20 s delay of the others.

**What remains.** A suspension of all running members cannot be told from a step of their wall clocks, and is handled like one. The poles' clocks could tell, but are not asked.

**Cost.** That time without hello replies. No format changed.

**Tests.** `tests/replication/test_suspended_machines.py`.
