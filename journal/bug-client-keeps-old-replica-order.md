# A running client keeps the old order of the replicas

**Found by** a tester model, on real processes with round trips of 60 ms.

**Symptom.** After a reordering, each failover delivered three frames after 252 to 259 ms. A new subscriber got them within 230 ms.

**Cause.** The client requested the route only when a stream had ended, and a reordering ends none. It kept following a replica that learns of a takeover half a round trip later.

**Fix.** It renews each sector's route every 5 to 10 s, in the background. Having the demoted replica close its streams was rejected, since a subscriber may depend on that one during a fault.

**Cost.** One small request per client and sector in that interval, and the idle connection that carries it. A failover within 10 s of the change can still meet the old order.

**Test.** `test_healthy_subscription_follows_a_new_order_of_the_replicas`.
