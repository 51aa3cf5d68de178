# A recovered configuration lacks its bundle

**Found by** a tester model. One node missed `site set-bundle`, a second lost its data directory, and the third was down. When the first node next restarted, its replica did not start, so the sector stopped. No result was lost, and repeating `site set-bundle`, as `status` advises, resumed it.

**Cause.** A regression of recovering lost revisions from the cache directory, which held no bundles.

**Fix.** A node saves each archive in its cache directory too, and reads it there when the configuration in use names it. Its peers then fetch it as usual.
A node that lacks a bundle of its sectors answers `/readyz` with 503, although its running replicas continue.
Starting with the previous bundle was rejected, since the poles may already have the new one.

**Cost.** A second copy of each rolled-out bundle on every node.

**Tests.** `tests/server/test_recovered_bundle.py`.
