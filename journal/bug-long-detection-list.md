# One long list of detections blinded the whole pole

**Found by** a tester model: `guards/long-detection-list-blinds-pole`. With 8,400 boxes, the agent took 1.8 GiB, and 50 of 119 frames abstained.

**Cause.** Three steps compared all pairs of boxes before the likeliest 64 were kept, and a line had no limit.

**Fix.** Only the likeliest 512 road users of an image enter those steps, for recordings too, and a likely one beyond them makes the results incomplete. A line above 1 MiB is skipped without being held.

**Tests.** `test_long_list_is_truncated_with_little_memory` and `test_line_beyond_the_limit_is_skipped_without_being_held`. **Cost.** None below those limits.
