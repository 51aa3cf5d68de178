# Clutter with low scores was published with high scores

**Found by** a tester model, on real processes. Random detections with scores of 0.2 to 0.4 became objects with up to 0.8.

**Cause.** The votes gave the network's score a floor, but no ceiling.

**Fix.** A slot for which no detection has voted is published with at most 0.48. Tracking and hazards are unchanged.

**Test.** `test_clutter_with_low_scores_is_published_with_low_scores`.

**Cost.** A real object that every sensor always scores below 0.45 stayed below 0.5, so the ceiling [now ends if detections agree](bug-agreed-low-scores-read-as-empty-road.md). PETS was not remeasured.
