"""The deterministic virtual-time runtime.

The virtual clock runs the production pole agent, sector replica, storage and peer transport. Links
between nodes have round trips of 2.4 to 3.6 ms and 1 Gbit/s, and a sync takes 2.4 ms. A fused frame
takes 8 ms, and 0.08 ms per pole of a shard's further sectors. Shards do not compete for a worker.
"""
