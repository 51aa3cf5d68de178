# Persistent low scores were misjudged in both directions

Covers `low-score-reflection-published-as-car` and `waiting-cars-with-agreed-low-scores-vanish`. **Found by** a tester model, on real processes.

- One pole's moving reflections with scores of 0.2 to 0.3 became 210 false cars in 200 results.
- Of 1,200 waiting cars on which four poles agreed with scores of 0.35 to 0.44, 654 were missing.
- A false pedestrian whose score was capped at 0.48 raised alarms in 89 of 200 results.

**Causes.** The cap ended after eight tokens, whatever their scores and sensors. Agreement gave no floor. Hazards ignored the cap. Deferred slots counted no missed images.

**Fix.** `agreement.py` needs two sensors and a detection rate over two thirds. That ends the cap, and confirms the slot from a mean score of one third. A capped object starts no alarm.
An earlier attempt capped every score by its detections, which removed all cars on which poles agreed.

**Result.** Of 2,130 waiting road users with agreed low scores, 0 are missed instead of 2,061. A false pedestrian in half of four poles' images
causes 22 alarm frames in 45 s instead of 216: by chance, its rate exceeds two thirds at times.

**Cost.** A real road user that only one sensor reports, and never with 0.45 or more, stays below 0.5. So does one that is missed in half of the images and has only low scores. A link grows by 4 bytes.

**Tests.** `tests/fusion/test_low_scores.py`.
