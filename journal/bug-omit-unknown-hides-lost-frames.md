# `--omit-unknown` turned lost frames into frames before the start of service

**Found by** a tester, a model, on real processes (`restore/omit-unknown-hides-lost-frames`).

**Symptom.** 63 frames of an intersection with a forgotten survey read 404, and replays and exports skipped them without a gap.

**Cause.** Readers take an intersection that an outcome lacks for one that was not in service.

**Fix.** A frame is not imported without an intersection that the site has. It stays lost until the survey is repeated, which imports it whole. A marker per row would have needed a new outcome format, and a change of every reader and client. The script was copied to accept exit status 1.

**Cost.** The option exits 1 if it omits anything, and no longer applies to a moved centre.

**Test.** `test_import_stops_at_a_centre_that_the_restore_has_forgotten`.
