# A waiting cyclist is also published as a pedestrian

**Found by** a tester model, on real processes. One pole's radar calls six waiting cyclists pedestrians, and its camera locates them 0.9 m away.
In 26 s, there were 996 false objects per 1,559 positions, and 29 ID changes. Offsets of 0.5 and 0.65 m passed.
[e8fc20c](bug-camera-and-radar-of-one-pole-merge-neighbours.md) made it more frequent: the tester counted 110 and 11 at 843596e.

**Cause.** `separation._has_disjoint_sensors` treated the two labels as two objects from 0.8 m in every direction,
which along a bicycle is still within its length. With a larger limit alone, half of the duplicates remained: the radar's first token started its own slot.

**Fix.** If the camera reports the cyclist, the limit is 1.3 m along a known axis, and 1.1 m without one. Within it, the first token of the pole's second sensor
joins the slot (`may_share_bicycle`), and the mean positions decide later.

**Cost.** A real pedestrian that only the radar sees, 0.8 to 1.1 m from a cyclist of unknown axis that only the camera sees, merges with it, as it did before e8fc20c.
With 0.25 m of noise, one at 1.1 m was separated after 6 s instead of 2 s.

**Test.** The last three tests of `tests/fusion/test_radar_labels.py`.

**Still open** (`offset_radar`). From about 1 m, or 0.8 m across a known axis, the duplicate remains. With 0.25 m of noise and no axis, up to a third remain at 0.9 m.
Beyond the limits no fix exists: [a real pedestrian](bug-camera-and-radar-of-one-pole-merge-neighbours.md) there gives the same detections.
