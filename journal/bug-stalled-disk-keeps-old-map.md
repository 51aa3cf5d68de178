# A stalled disk kept an adapter on an old map

**Found by** a tester model, who froze the volume of the primary's state directory. The first save of the map applied, and no later one. A car in a moved zone had no call, and the standby stayed suspended.

**Cause.** The loop that polls the map waited for the copy of each revision to be saved. With many controllers, those writes would also have filled the default executor, which resolves names and parses feeds.

**Fix.** One thread of its own saves the copies in order, and nothing waits for it.

**Test.** `test_maps_arrive_and_are_later_saved_in_order_while_the_disk_stalls`.
