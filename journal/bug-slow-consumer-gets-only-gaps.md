# slow-consumer-gets-only-gaps

**Found by** a tester model: a loop that spent 150 ms on each event got 132 gaps and no result in 20 s.

**Cause.** The result after a `Gap` stayed in the full queue, and the next frame evicted it while the
consumer handled the `Gap`.

**Fix.** That result leaves the queue with its `Gap`, and is the next event.

**Cost.** It is older by the time that the consumer spends on the `Gap`.

**Test.** `test_slow_consumer_gets_a_result_after_each_gap`.
