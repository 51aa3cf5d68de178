# The member that knows a forgotten epoch truncates replays

**Found by** a tester model, on real processes.

**Symptom.** Two members forgot a removal while the third was paused, and served the intersection again. A replay on the third ended cleanly
without 84 to 89 delivered results: for 0.4 s after it resumed, or for as long as it reached no peer.

**Cause.** [The earlier fix](bug-epoch-learned-late.md) took "not marked stale" as proof before any peer had reported its stale frames.

**Fix.** A removal ends a replay only after a heartbeat from a peer that has the same epochs and knows a live frame, or one from `until` on.
Until then the replay reads every frame, and waits at the first unknown one.

**Cost.** On an isolated replica, such a replay scans the frames after the removal, and one without `until` waits for a peer.

**Test.** `test_replay_does_not_end_before_a_peer_has_reported_its_stale_frames`.
