# What a controller does with a priority request

## Problem

From 40 m, priority saved buses 1% and cost the others 9%. With ideal detectors from 140 m, it was 31% for 24%. The target was 30% less signal delay for at most 5%.
The corridor is hard: its cycle is 46 s, each signal sees a bus every 30 s, and the side streets use most of their split.

## Method

About 250 runs of an hour's traffic, on seeds 101 to 105, with SUMO in the same process, steps of 0.5 s and ideal detectors. The later ones drew each bus's first request
from the distances that the product had reached on seeds 201 and 202. Percentages are of the whole delay, against ideal detectors. The reported table uses seeds 11 to 15, which were run once.

## Each change by itself

From 150 m, on seed 101:

| Policy | Buses | Others |
|---|--:|--:|
| Grant everything, down to the side street's minimum | −29% | +24% |
| Extend by up to 4 s, if the bus gets through | −12% | +1.4% |
| The same up to 8 s, and the side street keeps its whole split | −21% | +0.9% |
| The same, and it keeps its planned end | −24% | +3.4% |
| An early green of up to 4 s | −7% | +3.8% |
| An early green of up to 8 s | −14% | +20% |
| The same, repaid in the next cycle | −6% | +16% |
| Yield 6 s early for a bus that will miss this green | +15% | +4.0% |
| Extend by 8 s, but check out 2 s before the line | −1% | +1.0% |

An extension lets a bus catch the previous green wave, which saves it about 26 s. An early green moves it to the head of the wave, where it stops again unless every later signal
shortens its side street too. So extensions are cheap, and early greens nearly useless. Checking out 2 s early made buses brake for the yellow. At the stop line, with the front
instead of the centre, it saves the others about one point.

Repayment, a reservice limit, a later force-off in the next cycle, a higher assumed speed and a lower limit at the first signal all stayed within the noise of about two points, and were dropped.
About forty combinations of the remaining parameters lay on one front, around −24% for +4%. The chosen limits are a point on it, and not an optimum.

## The request

A bus that is extended at the first signal needs that at the next four too, so one late request wastes the chain. Of 84 approaches, the adapter at first lost its request on 16, and had one by 140 m on 73%.
The cause was the test against the approach's polygon: at 150 m, the lateral error is 2 m. With a margin of two standard deviations, it lost none, and had 81% by 140 m and 95% by 120 m. Two requests had no bus.

With `range_m` 150, the median request came 8 s before the arrival, and with 200 it came 10 s before. Announcing a bus from the previous intersection was not tried.

## Result

Through the whole product, buses lost 36% less at signals, and 33% less with a node failure, for 2.9% and 2.6% more for the others. Of their whole delay, that is 31% and 28.5%.
The tuning runs had predicted about 28% at signals, and I expected to miss the target. Ideal detectors did better too on the new seeds, at 37% of the whole delay against 28%, and without priority those buses lost 25.3 s instead of 22.9 s.
Whether the seeds or the step of 0.1 s cause that was not tested. One of the five seeds gave only 17%, so five other seeds could miss the target.

## Baselines

The controller without requests is unchanged: on seed 101, its delays equal the earlier ones to all digits. With runs of 1,380 s, the tuning chose a plan with a shorter main green by 0.5%,
which delays buses by 35 s instead of 26 s as a fixed plan. That would have flattered priority, so the tuning stays at 780 s.

Bus stops near a signal were not simulated, because they would change the corridor's traffic. An `ignore` area keeps a bus at a stop from asking.
