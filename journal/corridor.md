# A closed loop in virtual time

## Problem

Nothing showed what the signals gain. The targets were a general delay within 3% of ideal detectors, and 30% less delay for buses at no more than 5% more for the rest.

## Design

SUMO steps whenever the simulated poles need their next view, and the adapters and controllers run on the cluster's scheduler, so a run repeats exactly. It uses TraCI over a socket.
`libsumo` would be faster, but warns that it was built against another Arrow than the one that polefuse loads. The simulated poles stand on a grid, so each signal's vehicles are moved to their own grid position. The grid is wide enough that
no pole sees a neighbour's.

The first controller ran free. On one short run it delayed other vehicles by 25.1 s and four buses by 50 s, against 22.0 s and 14 s for an untuned coordinated plan. No agency would run a corridor like that, so the controller now keeps the fixed plan's cycle.

## Results

These are the first results, at 40 m. [A longer range](range.md) and [another policy](priority-policy.md) followed. The first target was met, at +0.2%, and +0.3% with a node failure. The second was missed: buses gained 1% and the others lost 9%.

The tuning seed had suggested 15% for buses at 2% for the others, with ideal detectors at 40 m. Five other seeds show that this was noise: 18 buses are too few. Ideal detectors gain nothing either, so sensing is not the cause.
A likely reason is that a bus which is seen 2 s before the line can hardly get an extension, so that it mostly gets an early green while it already waits. That was not measured.

From 140 m, buses gain 31% and the others lose 24%. The range alone therefore does not reach the target. The simulated controller ignores the predicted arrival and grants every request, 100 per run, each of which can cut a side street to its minimum.
Untried: granting only an extension that the bus can use, a reservice time, and repaying the side street in the next cycle. The demand was chosen before any result and not changed afterwards, except that buses went from one in 90 s to one in 60 s for a larger sample.

## Measurements at 8e5d2e8b or earlier, from the manual

### Delay in a corridor

`polefuse corridor --first-seed 11 --duration-s 1380` gives the mean delay per trip in the SUMO corridor, with the field world's sensors. Its five seeds have 190 buses and 9,281 other vehicles, and were not used for tuning.
A change is against ideal detectors, with its range over the seeds. The delay at signals excludes the 3.7 s that a bus loses if all of them are green.

| Control | Other vehicles | Change | Buses | Change | Buses, at signals | Change |
|---|---|---|---|---|---|---|
| Tuned fixed plan | 25.1 s | −2.0% (−4 to 0) | 28.3 s | +11.6% | 24.5 s | +13.6% (+1 to +27) |
| Ideal detectors | 25.6 s | | 25.3 s | | 21.6 s | |
| polefuse | 25.6 s | +0.1% (−2 to +1) | 25.3 s | +0.1% | 21.6 s | +0.1% (−5 to +8) |
| polefuse, node failure | 25.6 s | −0.1% (−2 to +1) | 26.0 s | +2.8% | 22.3 s | +3.3% (−6 to +12) |
| polefuse with priority | 26.3 s | +2.9% (+1 to +4) | 17.5 s | −30.9% | 13.7 s | −36.3% (−46 to −17) |
| polefuse with priority, node failure | 26.3 s | +2.6% (+1 to +4) | 18.1 s | −28.5% | 14.4 s | −33.4% (−46 to −17) |
| Ideal detectors with priority | 26.5 s | +3.3% (+3 to +5) | 16.0 s | −36.7% | 12.3 s | −43.1% (−53 to −27) |
| Ideal detectors with priority from 40 m | 25.9 s | +1.0% (−1 to +3) | 25.8 s | +1.9% | 22.1 s | +2.2% (−3 to +9) |



polefuse controls the signals as well as ideal detectors, also through a node failure. **Priority saves buses a third of their delay at signals, and costs the other vehicles 3%.** It needs a range of 200 m and sensors that recognize a bus
from about 150 m; from 40 m it gains nothing. The gain varies widely between seeds, and a coarser simulation of the tuning seeds gave 28% for 4%. At this demand, actuation does not beat the fixed plan for other vehicles.

## With the default of `no_activity_s`

The command sets `no_activity_s = 300`, and the default is now 0, with which a zone calls until traffic has been seen in it. We ran single variants on the release's source, for 780 s, with 18 buses per seed.

| Control | `no_activity_s` | Other vehicles, seeds 31 and 32 | Change | Buses at signals | Change |
|---|--:|--:|--:|--:|--:|
| Ideal detectors | | 23.8 and 23.7 s | | 18.0 and 14.8 s | |
| polefuse | 300 | 24.2 and 23.8 s | +1.1% | 18.0 and 14.6 s | −1% |
| polefuse | 0 | 24.1 and 23.7 s | +0.5% | 19.9 and 14.5 s | +5% |
| polefuse with priority | 0 | 24.5 and 25.1 s | +4.4% | 11.9 and 13.2 s | −23% |

The default costs other vehicles nothing that two seeds can show. **Priority did worse than on the five longer seeds,** at −34% and −11%, and close to the tuning seeds' −28% for 4%. We ran neither priority with 300 nor
a node failure on these seeds, so we cannot separate the setting from chance.
