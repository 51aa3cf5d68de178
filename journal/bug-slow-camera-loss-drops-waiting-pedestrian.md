# Lost uploads of a 2 Hz camera put a waiting pedestrian below 0.5 (open)

**Found by** a tester model, on real processes with 15% radio loss. Each camera alone saw one waiting pedestrian, with a score of 0.6.
For 0.3 to 1 s at a time, complete results scored a pedestrian 0.08 to 0.31, mostly just after a few incomplete ones.

**Cause, inferred and not confirmed.** A pole that is silent for `MAX_SILENT_LINK_FRAMES` no longer confirms its object.
Its next token clears `is_incomplete`, but a recently created object needs a second one, which comes 0.5 s later.

**Fix.** None was attempted.

**Test.** `test_lost_images_of_a_slow_camera_keep_a_waiting_pedestrian_in_complete_results` is expected to fail. Three gaps of 1 to 2 s give 12 wrong results, without a restart.
A gap of 1.5 s also shows the bug at 1.6 Mbit/s, so it needs no small budget.
