# Two cars whose tokens alternated shared one slot

**Found by** a developer model. [The rule for omitted objects](bug-small-grants-omit-objects-unflagged.md) flagged four results of an existing test, and was right.

**Symptom.** Two cars entered side by side, 3.3 m apart, and their pole sent them in alternate images. One was missing for 3 s, which was within the test's limit for misses.

**Cause.** The pole's summary showed that the slot's own candidate was still in the image. Association used that only for a slot without a velocity.

**Fix.** With detections, it holds for every slot: a token that is 2 m or more from the slot's predicted position cannot join it while the same sensor's candidate for the slot is alive and unsent.

**Cost.** One lookup of a link for each pair of token and slot, not timed. A second box that is 2 m from a vehicle starts its own slot also when it is sent alone.

**Test.** `test_growing_queue_is_tracked_although_its_pole_omits_tokens[5-0]` in `tests/fusion/test_ambiguous_detections.py`, unchanged.
