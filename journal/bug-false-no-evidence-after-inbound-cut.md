# False `no_evidence` abstains around a failover

Three causes gave an abstain to an intersection whose poles had delivered evidence.

## A primary that cannot receive

A tester model cut the primary's inbound links for 0.6 s (`false-no-evidence-after-inbound-cut`), and got 16 false abstains in 20
faults. The peers decided the primary's proposals, but it never learned that. Evidence in an undecided proposal does not count, so
in its third frame every intersection without a direct upload abstained, and that proposal won too.

Counting undecided proposals would be wrong whenever one of them loses. Instead, a frame no longer closes early while an
intersection depends on such a proposal. If the owner hears no other receiver either, it waits until 200 ms, so that the standby
takes over first. If it does hear them and the previous decision is still missing at 120 ms, it abstains as before.

## Slow sensors (K23)

The project's audit had found that a standby abstains one frame early if a slow camera's uploads are lost during a failover. An
outcome lists only uploads with tokens, so the standby did not know of the reports that there is no new image. Recording them would
change the outcome or the plan. A replica that takes over now reads them from its own upload logs of the two previous frames.

A report that went only to the failed node is still lost, like that node's other uploads. With `pair` routing each pole's reports
alternate between the receivers, so the standby has one of any two consecutive ones.

## A slow link (`slow-intersection-abstains-after-failover`)

A tester model gave one intersection 50 ms more delay, killed the primary, and dropped 0.4 s of uploads. The intersection then
abstained for over 7 s. A frame waited for an intersection only in the one frame in which it would start to abstain, and the new
planner needed about 100 uploads to learn the link's delay. A frame now also waits for an intersection that abstains already, while
one of its poles is granted, not silent, and not known to be too slow for any frame. The delay is still learned slowly, so for those
seconds only every third frame fuses the slow poles.

**Tests.** Five in `tests/sector/test_ownership.py`, from `test_primary_that_learns_no_decision_publishes_no_false_abstain` on.
Each failed before its fix. **Cost:** such frames close later, by 120 ms as before unless the owner cannot receive.
