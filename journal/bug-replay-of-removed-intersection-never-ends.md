# The replay and the subscription of a sector's last intersection never end

**Found by** a tester model, on real processes.

**Symptom.** After the removal of a sector's last intersection, `polefuse subscribe` printed its abstains without end, with and without `--from`.

**Cause.** An empty sector saves placeholder abstains under the removed ID, so that its history expires. The API served them as results.

**Fix.** Live streams, replays, rereads and JSON histories omit a frame whose epoch has only the placeholder. The binary history still has every stored outcome.

**Cost.** One epoch lookup per published frame of a sector with subscribers, and per frame that is read.

**Replaced.** That fix failed after a restart. See [the next one](bug-empty-sector-serves-abstains.md).

**Tests.** The last three in `tests/client/test_removed_intersections.py`.
