# Persistent low scores are misjudged in both directions (open)

Covers `low-score-reflection-published-as-car`, `waiting-cars-with-agreed-low-scores-vanish`, `failover-prolongs-false-object` and `runner-beside-cyclist-merges-beyond-1-m`.

**Found by** a tester model, on real processes.

- One pole's moving reflections with scores of 0.2 to 0.3 became 210 false cars in 200 results. `token_balance` ignores the scores and the number of poles.
- Of 1,200 waiting cars on which four poles agreed with scores of 0.35 to 0.44, 654 were missing.
- After a failover, a false pedestrian of 0.5 s stayed for 21 results instead of 6. That is the cost of keeping waiting cars through a failover.
- A runner 1.2 to 1.5 m from a cyclist, with no pole seeing both, merged in 469 of 570 results.

**Attempt.** Capping every score by its detections removed the reflections, but also all cars on which poles agreed with low scores, so the cap now ends for persistent objects.

**Tests.** `tests/known_issues/test_low_scores.py` shows the first two. The others have no test.
