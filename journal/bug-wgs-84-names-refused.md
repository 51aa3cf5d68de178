# A map that named WGS 84 by an OGC URI was refused

**Found by** a tester, a model (`formats/geojson-wgs84-crs-names`).

**Cause.** The pattern allowed only colons between `EPSG` and the code, whereas OGC's URNs and URIs can have a version there.

**Fix.** It allows a version, and slashes. There is no cost.

**Test.** `test_crs_may_be_any_ogc_identifier_of_wgs_84`.
