# Abstains at a small budget (K39)

**Found by** a model that tuned the planner. At 0.25 Mbit/s per 100 poles, about 0.5% of the outcomes are `no_evidence` abstains.

**Cause.** An intersection may have only two grants in three frames. If the radio loses both uploads, P7 requires the abstain.

**Attempt.** A higher `abstain_value` buys more uploads with fewer tokens. In the standard world, with 25 intersections and the 8-byte tag:

| `abstain_value` | The test's 6 s: abstains of 1,500 | Accuracy | Seed 5, 30 s: abstains of 7,500 | Accuracy |
|--:|--:|--:|--:|--:|
| 6 (default) | 7 | 98.55 | 34 | 98.89 |
| 30 | 3 | 98.74 | 13 | 99.08 |
| 150 | 1 | 97.53 | 14 | 98.80 |
| 1,000 | 0 | 95.61 | 4 | 98.30 |

The last value passes the test, but only on its seed and for up to 3 points, so it is no fix. On a lossy radio no plan can exclude the
abstains. The default stays: in the field world, over three seeds of 30 s, the value 30 removed 38% of the abstains and cost 0.8 points.
Those runs counted IPv6 headers.

**No complete fix exists.** The budget holds at most about six one-token uploads per intersection in three frames. The radio can lose all of any finite number,
and a result without them would break P7. A plan can only trade accuracy for a lower rate of abstains.

**Test.** `test_small_budget_causes_no_abstain_without_a_fault` in `tests/known_issues/test_abstains.py`, expected to fail.

**Closed as a measured rate.** The abstain is the true answer, and ends no detector call. `tests/simulation/test_missing_uploads.py` replaces that test:
under 1% of the outcomes (7 of 1,500, as before), and never five in a row.
