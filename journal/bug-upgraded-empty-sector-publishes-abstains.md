# An upgraded empty sector publishes abstains that replays omit

**Found by** a tester model, on real processes.

**Symptom.** After an outage, a sector that release 0a1ea26 had emptied published `outage` abstains of its removed intersection. A replay ended before them.
Also, `/centres` listed that intersection at 0, 0.

**Cause.** After [the previous fix](bug-empty-sector-serves-abstains.md), served frames had no rows, but the stored epoch kept an outage outcome with one.
The centres included the placeholder of `fill_empty_sector`.

**Fix.** A replica builds the outage outcome of an empty sector again from the epoch's own settings, which such an epoch keeps however old it is. An empty sector has no centres.

**Cost.** None.

**What failed.** The first fix took the target's outcome for an epoch of the same revision. An outage that was filled after the next site change still got the stored one.

**Tests.** `tests/sector/test_empty_sector_epochs.py`.
