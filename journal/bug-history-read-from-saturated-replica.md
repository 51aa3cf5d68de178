# A reader stays with a saturated replica

**Found by** a developer model, at 13,500 intersections: rereads from a server with 50% steal had not ended after six minutes.

**How it showed.** `export` of a sector's minute took 1.8 s from healthy nodes. With 14 busy loops on the core of the sector's last replica, it took 9.2, 8.6 and 12.8 s, although the other two replicas were idle. The archiver and `map propose` use the same reader.

**Cause.** A worker that sheds frames gives reads 1.25% of its time, which protects the live results. The reader asked the last replica of the site file first, and left it only after an error.

**Fix.** The reader measures each replica's frames per second of waiting, over one second. Below 200, it continues from the same frame with a replica that is untried or was twice as fast. The time that the caller spends does not count.
The same export then took 3.2, 2.8 and 3.1 s, alternating with the old client against the same nodes.

We did not use the route's `slow_node`, because it names only a server that has lost CPU time to others, and the archiver has no route. A larger share for reads would have come out of the frames.

**Cost.** A slow reader tries each other replica once, for a second, or for the timeout of 3 s if it is dead. If all three are saturated, reads stay slow: on three VMs with four times their traffic, that export took 23 s instead of 2.

**Tests.** `tests/client/test_history_reader.py`.
