# A second site reused the IDs of an emptied sector

**Found by** a tester, a model, on real processes.

**Symptom.** After `init OLD_SITE_DIRECTORY`, an added intersection got an ID that names another one in the old site's archive.

**Cause.** Sectors without intersections were dropped with their removed IDs.

**Fix.** The first sector reserves them.

**Cost.** Its hellos reserve room for those poles too.

**Test.** `test_site_from_another_site_has_its_sectors_in_shards`, which had expected the loss.
