# An owner without the new site file blocks every change

**Found by** a tester model, on real processes.

**Symptom.** While only the supervisor of a sector's primary was paused, no change of that sector applied, and a removed pole was still fused after 30 s.

**Cause.** Only the owner requests seals, and only for its own target. Its worker kept running, so it kept the sector.

**Fix.** A replica whose target has been older than a reachable peer's for 2 s owns frames only if no other member can.

**Cost.** A primary that takes over 2 s longer than a peer to adopt a change hands its sector over for that time.

**Test.** `test_owner_that_lacks_the_site_file_yields_until_it_has_it`.
