# An upgraded empty sector publishes abstains that replays omit

**Found by** a tester model, on real processes.

**Symptom.** After an outage, a sector that release 0a1ea26 had emptied published `outage` abstains of its removed intersection. A replay ended before them.
Also, `/centres` listed that intersection at 0, 0.

**Cause.** After [the previous fix](bug-empty-sector-serves-abstains.md), served frames had no rows, but the stored epoch kept an outage outcome with one.
The centres included the placeholder of `fill_empty_sector`.

**Fix.** If an epoch has the target's revision and payload, a replica proposes the target's outage outcome, which the running release built. An empty sector has no centres.

**Cost.** None.

**Still open: `upgraded_empty_sector`.** An outage that is filled while the first site change after the upgrade is pending still gets the stored outcome.

**Tests.** `tests/sector/test_empty_sector_epochs.py`.
