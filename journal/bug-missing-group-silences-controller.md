# One detector group that the controller lacks silenced all others

A tester model found it (`signals/missing-group-silences-controller`). After a zone with detector 71 was added for a controller with 64, calls never ended, and after a failover no detector called at all.

**Cause.** SNMPv1 applies none of a request that names an unknown object. A new process put all groups into one request, and never split off the refused one. Any refusal also kept every held call and ended the lease.

**Fix.** The group that `error_index` names gets a request of its own from then on, and the others are repeated at once. Without an index, every group of that request is split off.
Held calls are released by group, and the lease holds while any group is accepted. The old alert relied on the lost lease, so `PolefuseDetectorsRefused` takes its place.
One request per group from the start would be simpler, but multiplies the load on a slow controller for ever.

**Test.** `test_new_process_drives_the_groups_that_the_controller_has`. In the reproduction, the waiting car's call rose from 0% to 100% of the time.

**Not handled.** A controller that has the group, but refuses the bit of one detector in it, loses that group of eight. That raises the same alert.
