# The core that handles the network

**Problem.** At 13,500 intersections, [one worker index had 89% of the shed results](where-the-time-goes.md#with-the-rule-of-two-proofs), while the servers were a quarter idle. Each VM receives its packets on one core and sends them on another,
as a network card with one queue does. Worker 6 of every server was pinned to the first of those, and 90% of the shards have one worker index on all three servers. Role balancing cannot help a shard whose replicas are all slow.
