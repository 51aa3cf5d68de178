# A recovered configuration lacks its bundle (open)

**Found by** a tester model. One node missed `site set-bundle`, a second lost its data directory, and the third was down. When the first node next restarted, its replica did not start, so the sector stopped. No result was lost, and repeating `site set-bundle`, as `status` advises, resumed it.

**Cause.** A regression of recovering lost revisions from the cache directory, which holds no bundles.

**Not fixed.** No fix has been tried. The recovery stays, because the same faults undid revocations without it. The cache directory could hold the bundles too.

**Test.** `test_recovered_configuration_has_its_bundle` is expected to fail when the disk is lost.
