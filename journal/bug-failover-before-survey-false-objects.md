# A failover just before a survey left false objects in complete results

- **Found by** a tester model, on three real nodes with real pole agents, while testing 0f8f707.
- **How it showed.** The primary paused 1 to 3 frames before the first frame of a corrected survey. For up to 2.6 s, results
  without `is_incomplete` listed the waiting road users at their old positions too. A takeover of the first frame itself was flagged.
- **Cause.** The standby had fused a frame under the old layout, so `_compute_object_motions` was not empty. Its slots were
  just seeded and lacked their links to poles, so they got no motion, and `_move_objects` applied the default shift.
  `_resume_from_decided` marked objects as uncertain only if the whole sector had no motions.
- **Fix.** `limit_scores` decides for each object. If the poles of an intersection move unevenly, an object without a motion continues
  with a score of at most 0.4, and the results are incomplete as after a gap. In 48 cases in virtual time, none had false objects, instead of 23.
- **Cost.** 5 incomplete results after such a failover, or up to 18 with cameras at 2 Hz. 20 surveys without a failover had none.
- **Test.** `test_failover_before_a_survey_leaves_no_false_object` in `tests/sector/test_maintenance.py`.
- **On real processes,** the tester's script counted 3 complete results with a false object in three surveys, instead of 133.
  Its control, without a fault, had 6 before the fix. That smaller effect remains, at an intersection with two poles of which one was 6 m off.
  Its cause is unknown, and it has no test: it did not show in virtual time.
