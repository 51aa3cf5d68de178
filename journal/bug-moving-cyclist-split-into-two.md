# A moving cyclist whom one pole called a pedestrian was split into two

**Found by** a tester model, on real processes. At 5 m/s with 0.4 m of noise, four poles gave 47 false objects in 1,847 cyclist frames.

**Cause.** [The comparison of mean positions](bug-pedestrian-within-a-metre-of-cyclist.md) also applied at speed, where it held apart two slots of one cyclist.

**Fix.** It applies only below 2.5 m/s. Faster road users are separated by single detections, as before.

**Test.** `test_moving_cyclists_that_one_pole_mislabels_are_not_split`. In eight sites with two poles, false objects fell from 632 to about 80 in 13,392 cyclist frames. Before that comparison, there were 78.

**Cost.** A runner within 1.5 m of a cyclist can merge with that cyclist if no pole sees both.
