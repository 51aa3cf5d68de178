# CI failed on the fixture of 0.4.1

**Found by** the full CI, in `test_released_format_is_not_recorded_again[0.4.1]`.

**Cause.** We wrote the fixture while fixes were still landing. One of them changed the unreleased archive format 4 in the same minute, so the fixture had the fingerprint of a format that was never released. The test was right.

**Fix.** The fixture is written again from the final source. Write it last in a release.
