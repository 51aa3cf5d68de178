# A fit must beat the shipped bundle

**Problem.** On a real junction, `fit` refused three of six working camera sets, and doubled another's false objects. It was
tuned and checked on AP, which hardly sees a false object that scores below the true ones. Simulated near-edge cameras showed
the second fault too: one site's false objects rose from 3.3 to 17.7 per 100.

**Changes.** Tuning subtracts half a point per error in 100 objects at a score of 0.5. The tuned and then the untuned filter are
compared with the shipped bundle, on time that the calibration was not fitted to, and the shipped values are written if both lose.

| Object score, errors per 100 | Shipped | Calibrated | Calibrated and tuned |
|---|--:|--:|--:|
| PETS 2009 | 90.4, 54.2 | 99.2, 42.3 | 99.2, 8.4 |
| Mcity | 55.1, 11.5 | 80.2, 11.9 | 80.2, 11.9 |
| The simulated site above | 90.8, 16.4 | 78.5, 19.1 | 78.5, 19.0 |
| Another simulated site | 76.6, 14.6 | 75.8, 18.2 | 75.7, 13.5 |

These pool all three stretches of the recording. That rule rejected the last row, although a fit halves its errors on new
traffic: two stretches play with a calibration from only 17 s. The held-out stretch (68.0, 11.6 against 87.2, 6.4) now counts for half.

**Cost.** On the second half of PETS, with one radio seed, the errors in the objective took false objects from 22.7 to 14.4 per
100, but AP at 0.5 m from 98.2 to 95.9, and the share inside the 95% ellipse from 98.6 to 92.6%.

**Refusals.** Twelve synthetic recordings with near-edge or near-corner cameras were not refused, so the reported point alone is
not the cause. A refusal appears if the held-out traffic uses another street than the fitted one: the calibration has absorbed
one street's offset, and claims a small variance. That is a fault of the calibration, so a sensor whose raw detections lie on
true bodies is never refused. Whether the real refusals had this cause could not be checked. The refusal for trailing the plain
tracker is gone too, since it left the user with a bundle that was no better.
