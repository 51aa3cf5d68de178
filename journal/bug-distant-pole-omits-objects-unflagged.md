# Objects beyond 150 m were missing from complete results

**Found by** a developer model, as the known issue `beyond_150_m`, after [an earlier fix](bug-detections-beyond-105-m-vanish.md).

**Cause.** The codec clips longer ranges, so the pole does not send such tokens. Only a site without any near pole was flagged.

**Fix.** The pole reports an omission while its range limit excludes a likely object within 45 m of the centre. It keeps likely detections up to 245 m for this, behind all nearer likely ones.
Coding longer ranges needs new bundles, and was not tried. Flagging every intersection with a distant pole would flag empty roads too.

**Test.** `test_road_users_that_only_a_pole_beyond_150_m_sees_are_published_or_flagged`, and `test_distant_pole_that_omits_nothing_of_the_result_sets_no_flag`.

**Cost.** The pole cannot know whether a near pole lists the object, so such results are flagged too. At 8 kbit/s for four poles, where frames abstain, 3 of 120 results still lacked the flag.
