# A cluttered radar's waiting car never reached 0.5

**Found by** a tester model, on real processes. A radar with clutter below 0.6 scored a standing car 0.72 or 0.75, and two cameras missed it. It was below 0.3 for 10 to 19 s, and below 0.5 for all 45 s.

**Causes.** Those scores decode to 0.69. Clutter raises the threshold for permanent sources to 0.6 in log-odds, which with the cameras' misses left a probability of 0.4, although the model calls 0.68 confident.
And the odds of a transient source fell by only e per 3 s, from about 800.

**Fix.** The threshold rises to at most 0.45, at which a confident slot wins against the limited misses. For such a slot, the transient odds also fall by exp(−(age / 5 s)²).
The tester's car now reaches 0.3 after 5.6 s, and 0.5 after 7.2 s.

**Cost.** A cluttered radar's permanent false source from about 0.6 is published, like that of a clean radar. False objects on two synthetic recordings rose by 0.1 per 100, and on unfitted PETS by 0.4.

**Test.** `test_standing_car_that_a_cluttered_sensor_scores_0_7_is_published_within_12_s`.
