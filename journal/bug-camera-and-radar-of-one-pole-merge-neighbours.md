# A pedestrian in a pole's camera and a cyclist in its radar merge

**Found by** a tester model, on real processes, at 1.1 to 1.5 m.

**Cause.** Labels and mean residuals were kept only per pole, so the two sensors looked like one that alternates its label.

**Fix.** A link also keeps each sensor's label and mean residual, and splits if a pedestrian and a cyclist are significantly more than
0.8 m apart. With 0.1 m of noise, all results have both from 0.9 m, instead of 1.9 m; with 0.3 m, 86 to 97% at 1.1 m.

**Cost.** A radar that steadily confuses these two classes, and is biased by over 0.8 m against its camera, adds a false object.

**Still open.** They merge below 0.8 m, as in `touching_a_cyclist`. A radar's `car` within about 1.3 m of a camera's pedestrian stays one
object, because a radar without a classifier gives the same input.

**Test.** The last two tests of `tests/fusion/test_camera_and_radar.py`.
