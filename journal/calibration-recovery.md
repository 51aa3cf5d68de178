# Withdrawing wrong corrections, and what suspension may skip

## Wrong corrections

After 30 s of random tokens from all four poles, calibration had adopted corrections of up to 15 m
and 87°. On 1 of 16 seeds, one standing object was then published three times for 17 s or more.

The first guess was that the search lacked the hypothesis "all poles are as surveyed". It had that
hypothesis, but a search needs credit and backs off after each fruitless attempt, and a candidate
from the random tokens could keep its lead and block a better one.

| Change | Seeds with a wrong result after 7 s |
|---|---|
| Test the survey without credit while corrected poles disagree, and let it replace a stale candidate. | 2 of seeds 0 to 99. Both had one wrong pole, whose single object gave log-odds of only about 6. |
| Also lower the adoption threshold from 10 towards 4.5 as the disagreement lasts. | 0 of seeds 0 to 59, and 1 of 61 new seeds. With the dense bundle, 0 of 25. |

The remaining seed, 140, had a duplicate for 16 s. Two poles were wrong, and one of them matched the
single object by coincidence, so it did not count as disagreeing and kept its correction. Taking the
longest disagreement of the withdrawn poles instead of the shortest might help, and was not tried.

## Suspension

Suspending a settled intersection also stopped the renewal of landmarks, so that a pole's motion
could often not be fitted. In these runs, a quarter of 100 poles moved by 3 m after 16 s, in the field
world at 0.25 Mbit/s. Two figures are seeds 8801 and 8802. Delays include up to 0.5 s of measurement
offset, and CPU times come from a busy machine.

| During suspension | Seconds until 80% are reported | Healthy poles reported | Calibration, ms per sector and frame |
|---|---|---|---|
| No suspension (the earlier version) | 1.2, 1.1 | 0, 0 | 0.44 |
| Skip everything | 3.7, 2.8 | 4, 0 | 0.35 |
| Follow motion every 0.6 s | 1.9, 2.8 | 1, 0 | 0.52 |
| Follow motion as usual, and skip only comparisons (chosen) | 1.2, 1.7 | 1, 0 | 0.49 |

This gives up most of the time that suspension saved. The healthy pole of seed 8801 was at an
intersection where three poles moved and only one motion was seen.

Each cell below gives the mAP of `polefuse run --clock virtual` before suspension and with the chosen
design, on seed 8801. The runs last 32 s, or 20 s where all poles turn at the start. The later version
also has newer weights and sends fewer tokens.

| Fault | Standard, 20 | Standard, 0.25 | Field, 20 | Field, 0.25 |
|---|---|---|---|---|
| None | 99.6, 99.8 | 97.8, 98.4 | 99.2, 99.2 | 96.9, 97.5 |
| 8° | 99.5, 99.8 | 97.9, 98.2 | 99.0, 99.1 | 97.1, 97.2 |
| 90° | 99.6, 99.8 | 97.8, 98.5 | 99.0, 99.1 | 96.6, 97.3 |
| 3 m | 99.6, 99.7 | 97.5, 98.4 | 98.7, 98.7 | 96.3, 96.2 |
| All 5° | 99.4, 99.6 | 97.2, 97.8 | 98.9, 98.8 | 95.5, 95.2 |
| 300 ms | 99.4, 99.7 | 97.4, 98.0 | 98.9, 99.1 | 96.7, 97.2 |
| Noise | 98.9, 98.9 | 96.3, 97.5 | 97.6, 97.7 | 94.7, 95.9 |

One pole that had turned by 8° was not reported in the field world at 0.25 Mbit/s. Seeds 8803 and 8804
reported all 25 within 2 s.

## Four wrong surveys

With all four surveys 3 m off, anchoring could take one pole as correct and clear the ambiguity mark,
on 1 of 8 seeds. The mark now stays while most poles are corrected by more than 1 m. The cost is that
the one healthy pole beside three displaced ones is reported too.
