# The adapter used a stale or mismatched map

A tester model found four ways in which a waiting road user got neither a call nor a fail-safe call.

| Reproduction | Cause | Fix | Test |
|---|---|---|---|
| `signals/stale-map-from-cut-off-node` | Only the first replica that answered was asked. | All three are polled, and the highest revision wins. | `first_replica_is_behind` |
| `signals/map-centre-ahead-of-results` | The map has the newest site's centre, which results get only with their next epoch. | The map is projected with the centre of the newest result. | `together_with_the_results` |
| `signals/moved-centre-keeps-old-zones` | Default names depend on the centre, so a survey made two collide, and the adapter kept its old projection. | Colliding default names of a saved map get a number. A map that is invalid for another reason makes every detector call. | `unnamed_crosswalks` |
| `signals/old-saved-map-displaces-standby` | Any accepted write gave the primary the lease, also without results. | See below. | `primary_without_results` |

**The centre.** The MQTT bridge asks for the centres of every frame, but a token that is limited to one intersection cannot use that route, and an unanswered request would hold up calls. The adapter instead reads
the layout of its newest frame, and only while that differs from the map's. A move can thus be followed up to 3 s late, like any change of the map.

**The handover.** A primary without outcomes for 1 s reports no lease to a standby that has had one within 0.3 s. It keeps writing until that standby reports that the controller accepts its writes, so a standby
that cannot reach the controller silences nobody. The two times differ so that an outage of the whole site hands nothing over.

**Cost.** Three requests for the map instead of one, every 3 s. The pair's protocol is version 3, so both adapters must be upgraded together.

**Reruns.** Since 0.4.0 an unvisited zone calls, so two of these reproductions never see "follows results", and those of pulses and of the large feed count that call. Copies with `no_activity_s = 300` hold.

**Two failures of a test.** `test_no_failover_duplicates_interrupts_or_leaves_a_request` once saw a request of 4.7 s instead of 6.5, on four cores that also ran two other clusters and two test workers.
It then passed three times side by side. We suspected the handover, but `test_primary_that_yields_until_it_has_results_continues_the_request` passes at every delay. A second without results, which ends a request by design, is the likelier cause.
It later failed in CI with 6.1 s. A standby waits up to 2.4 s for its turn, and [a change of the scores](bug-cluttered-positions.md) had cut the normal request from 9.2 to 8.6 s. That is undone, but does not explain 4.7 s.
Beside nine busy loops on one core, a traced run had a request of 6.2 s that ended on time. The standby had seen the bus 1 s late and so missed its turn, which costs 2 s. At the worst phase of the clock, a missed turn gives 4.9 s.
In 42 traced requests with 3 to 9 such loops, none ended early. [The test was wrong](replaced-tests.md) to count the designed wait against its margin.

**In an outage.** A second tester found that a primary with an old saved map still displaced the standby while neither reached a node. A primary that has never had an outcome now yields to a standby that has
(`test_only_a_primary_without_any_outcome_yields_in_an_outage`).
