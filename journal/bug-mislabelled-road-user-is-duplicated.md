# A mislabelled or noisy road user was published twice

**Found by** a tester model, on real processes. The fix for a pedestrian beside a cyclist had caused it.

**Symptom.** With 0.5 m of noise and 20% of a pedestrian's detections labelled cyclist, 65 results had 71 duplicates and 15 ID changes.

**Causes.**

- A token with another label started a slot beyond a fixed 1 m, whatever the noise. The distance ignored the token's age, so a delayed cyclist was always that far.
- Slots with those labels never counted as duplicates, even at one position.
- Correct labels gave a third as many duplicates. The shipped bundle assumes 0.15 m of noise near a pole. Calibration can only scale that, and only where views overlap.

**Fix.** `noise_floor.py` measures each sensor's scatter from image to image, and no detection's variance is lower. The distance for another label grows with that scatter.
A pole that has just given a slot its label may change it at any distance. Two slots with those labels are duplicates if they nearly coincide, or if one pole alternates between them.

**Tests.** `test_mislabelled_*` and `test_noisy_detections_cause_no_alarm_and_no_misplaced_objects`. The pedestrian beside a cyclist still passes.

| Errors per 1,000 road users, at 0.5 m of noise | Before | After |
|---|--:|--:|
| One pedestrian, 20% mislabelled: false | 930 | 0 |
| One pedestrian, whom one pole always mislabels: false | 530 | 44 |
| 12 random sites: false, misplaced | 2.6, 3.6 | 0.1, 1.0 |
| 12 with cameras and radars: false | 0.8 | 0.03 |
| 6 whose views do not overlap: misplaced | 14 | 5 |

**Cost.** On PETS, the fitted AP at 0.5 m fell from 98.6 to 97.6 with seven cameras, and rose from 76.2 to 79.1 with four. Without a fit, both rose by 1.8.

**Still open.** Where one slow sensor alone sees a vehicle, its speed is uncertain enough for a misplaced object or a false rear-end alarm. A vehicle that starts just as it leaves
the last view stays published where it stood, for about 2 s. `test_sparse_noisy_detections_cause_no_alarm_and_no_misplaced_objects` has all three. A wider outlier threshold,
and estimating resting objects in every frame, each removed under a tenth of the misplaced objects, and were not kept.
The 4% of duplicates where one pole always mislabels are the known issue `always_mislabels`.

**A second attempt,** the [test for second slots](bug-intermittent-second-box-duplicates-people.md), lowered those duplicates from 5.4% to 2.2% in 30 sites, which still exceeds the test's 0.5%.
The vehicle that leaves the last view is [fixed](bug-departed-road-user-stays-published.md).


**A third attempt** traced the duplicates on 280 seeds, and found two causes.

- A new slot with two to five tokens extrapolates their noise, but was compared as if it were their mean. Its filter's variance now counts, at first by half.
  That applies only between a pedestrian and a cyclist. For all classes, it added one false object per 100 amid clutter; I did not trace why.
- In 2 of 200 new seeds, a split in the first second lasted for the whole run, even with the slots 0.2 m apart. A split has the most evidence for two bodies, and without a common sensor nothing lowered it.
  For a pedestrian and a cyclist, overlapping positions now do, and distinct ones restore it.

| | Before | First change | Both |
|---|--:|--:|--:|
| Duplicates on seeds 4811 to 4890, of 8,000 results | 6 | 0 | |
| On seeds 5000 to 5199, of 20,000 | 204 | 198 | 43 |
| A real pair merged, percent: 0.8 m apart with 0.3 m of noise | 25 | | 13 |
| 1 m and 0.5 m | 45 | | 36 |

The false split itself remains, for under 2 s, so `always_mislabels` stays open with those two seeds.
