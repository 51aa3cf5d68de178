# Nine sectors put six replicas on one worker

**Found by** the project's [runs on separate machines](node-return.md), where that worker started takeovers up to 60 ms late.

**Cause.** Placement counted a standby as 0.3 of a primary, although every replica publishes.

**Failed attempt.** A weight of 0.5 for all sites gave a worker four fusions instead of three after a failure, with 200 sectors on 12 nodes.

**Fix.** Placement tries both weights. It compares the results by their highest fusion load, as before, and then by the highest load that a worker
publishes. Of 74 sites with 3 to 6 nodes and 4 to 42 equal sectors, 44 had a worker with more than its rounded-up share of the replicas, and now 4 have.

**Cost.** Placement runs twice as many searches. Two of those sites now have a worker with two primaries instead of one. An existing site keeps its
placement until `site rebalance`. The effect on latency was not measured.

**Test.** `test_nine_sectors_put_at_most_five_replicas_on_a_worker` in `tests/config/test_placement.py`.
