# `is_incomplete` ended before the omitted objects were listed

**Found by** a developer model, as the known issue `truncation_omitted`. When a crowd of 90 shrank to 60, two complete results lacked 26 and 17 people.

**Cause.** The flag ended with the first complete image, but fusion needs several images to confirm an object.

**Fix.** A sensor's first complete image after a truncated one counts as an omission, like an object that fitted no grant. The pole holds that state, so it survives a failover.

**Test.** `test_results_are_incomplete_until_the_objects_that_truncation_omitted_are_found`. At 2 and 10 Hz, the objects were listed after 3 to 8 of the 11 flagged frames.
`test_result_is_incomplete_while_a_pole_has_more_objects_than_tokens` required the flag to end within 3 frames, which was the bug. It now requires 10 flagged frames, and the end within 3 more.

**Cost.** The flag lasts 1 s longer.

**Still open.** At 0.14 Mbit/s and 10 Hz, calibration shifted the pole by one 4 m period of the crowd's grid: known issue `all_change_at_once`.
