# `map set` removed zones, phases and whole maps without a word

**Found by** a tester, a model, on real processes (`signals/empty-file-clears-map`, `signals/deleted-zone-leaves-phase-unserved`, and row M4).

**Symptom.** An empty file with `--intersection` deleted the map. A file without a phase's only zone left a waiting car without a call. A proposal deleted detectors, phases and the priority strategy.

**Cause.** The command never compared the new map with the old one, and its check for an empty file counted the intersection instead of its features.

**Fix.** It [lists the removals and asks](map-saves.md#removals), and saves only if those maps are still the current ones. The editor asks before a phase loses its last zone.

**Cost.** Scripts that remove features need `--yes`.

The script of the deleted zone waits for a log line that the adapter no longer prints in its scene. A copy waits for "accepts writes", and demands both the message and the refusal.

**Test.** `test_removals_are_named_and_need_a_confirmation` and `test_editor_asks_before_a_phase_loses_its_last_zone`.
