# A founding without any vote blocks the bootstrap

**Found by** a model, in register schedule 1056. It was not shown on real processes.

**Symptom.** One member saves the founding epoch, and loses it to corruption before a peer has heard of it. It then ignores the permits of the running `site bootstrap`.

**Cause.** Its host record named a history, which beside three empty disks may mean unmounted volumes.

**Fix.** The host record is marked as unused until its replica writes a vote, a frame or a confirmation. That change is synced before the vote is sent. The first
decision takes all three votes, so a history that is unused on a founder's machine has no result. A record that has ever been used stays so, also for a later history.

`founding.pml` has no host records, and already lets any empty member with a permit found again.

**Cost.** The writes up to the first vote go through the disk thread, and each syncs the host record. Records of earlier releases count as used.

**Tests.** `test_sector_starts_after_its_only_founded_disk_is_corrupted` and `test_empty_disks_accept_another_permit_only_if_no_machine_has_voted`.
