# A turn during 2 s without results was counted as one or two through movements

**Found by** a tester model, on real processes. Five cars turned left at 5 m/s, and the only pole was blind for 1.5 to 2.5 s in each turn. None was counted as a left turn, and at 2 s there were ten counts.

**Cause.** After the gap, fusion published the old ID on its straight prediction until its score had faded, and gave the car a new ID. The old track therefore ended in the wrong place and could not be joined.
Each half then passed as a movement of its own. The new track's first object also has no velocity yet, which alone prevented the join after 2 s.

**Fix.** A track whose score only falls after a gap, until it ends within 2 s, now ends before that gap. A join across a gap may also use the new track's fourth object. Both apply only to gaps of half a second or more.

| | Before | After |
|---|--:|--:|
| The tester's archived tracks: left turns, of 25 | 9 | 25 |
| `study_accuracy` on `outages.toml`, seeds 7411 and 7412, 165 s: error of 2,813 vehicles | 2.13% | 0.96% |
| Its surplus counts | 0.75% | 0.46% |

The crossings and the conflicts of those runs did not change. The published prediction is itself a false object, and belongs to the open bug `skipped_frames`.

**Test.** `test_turn_during_a_short_blindness_is_one_turn`.
