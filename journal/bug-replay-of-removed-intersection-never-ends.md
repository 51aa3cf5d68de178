# The replay and the subscription of a sector's last intersection never end

**Found by** a tester model, on real processes.

**Symptom.** After the removal of a sector's last intersection, `polefuse subscribe` printed its abstains without end, with and without `--from`.

**Cause.** An empty sector saves placeholder abstains under the removed ID, so that its history expires. The API served them as results.

**Fix.** Live streams, replays, rereads and JSON histories omit a frame whose epoch has only the placeholder. The binary history still has every stored outcome.

**Cost.** One epoch lookup per published frame of a sector with subscribers, and per frame that is read.

**Still open.** `SectorDriver.get_epoch` states no epoch for the frames before a replica's restart or before a gap in its stream, and an epoch older than the newest three has no settings.
Such a replica serves the placeholders of those frames, and then ends the replay. The outcome alone cannot show a placeholder, which equals the abstain of an intersection
that never had an upload. The next step is to expose the unverified epochs, which survive a restart. `tests/known_issues/test_placeholders.py` shows it.

**Tests.** The last three in `tests/client/test_removed_intersections.py`.
