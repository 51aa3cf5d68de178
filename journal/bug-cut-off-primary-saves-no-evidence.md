# A cut-off primary saved `no_evidence` beside busy standbys

**Found by** [the audit](audit.md), on real processes with busy cores. In virtual time, 17 of 300 inbound cuts showed it, all with standbys whose timers lagged.

**Cause.** Evidence counts only once it is decided, and the primary learned no decision. It [waited until 200 ms](bug-false-no-evidence-after-inbound-cut.md) for the standby, and then proposed its abstain, which won if the standby was later still.

**Fix.** An owner that lacks the previous decision, and has heard no peer since that frame, withholds a proposal with any abstain. The standby takes over as from a dead owner.
Where the previous decision is overdue or another owner's, a missing intersection abstains with `failover`, since its evidence is unknown. None of the 300 cuts now has a false `no_evidence`.

| Step | Cuts with a false reason |
|---|--:|
| Withhold the proposal | 6. The links healed, and the owner's own round reused it. |
| Withhold it even if peers are heard | 4. At the onset of an overload, nobody then proposed for up to 1.3 s, because standbys wait for an owner that sends. Reverted. |
| The reason `failover` | 0 |

**What remains.** A standby whose timers lag by 80 ms is often too late to fuse, so 33 cuts had a needless abstain, before and with the reason `failover`. With such lag, 16 runs had a late frame instead of 13.

A rule that should have dropped late or empty proposals for anticipated frames had never run, because its list was always empty. Making it run gained nothing here, and looped forever in one test, so it is deleted.

**Test.** `test_cut_off_primary_saves_no_false_reason_beside_busy_standbys`.
