# A closed loop in virtual time

## Problem

Nothing showed what the signals gain. The targets were a general delay within 3% of ideal detectors, and 30% less delay for buses at no more than 5% more for the rest.

## Design

SUMO steps whenever the simulated poles need their next view, and the adapters and controllers run on the cluster's scheduler, so a run repeats exactly. It uses TraCI over a socket.
`libsumo` would be faster, but warns that it was built against another Arrow than the one that polefuse loads. The simulated poles stand on a grid, so each signal's vehicles are moved to their own grid position. At 300 m,
no pole sees a neighbour's.

The first controller ran free. On one short run it delayed other vehicles by 25.1 s and four buses by 50 s, against 22.0 s and 14 s for an untuned coordinated plan. No agency would run a corridor like that, so the controller now keeps the fixed plan's cycle.

## Results

docs/results/signals.md has the table. The first target is met, at +0.2%, and +0.3% with a node failure. **The second is missed:** buses gain 1% and the others lose 9%.

The tuning seed had suggested 15% for buses at 2% for the others, with ideal detectors at 40 m. Five other seeds show that this was noise: 18 buses are too few. Ideal detectors gain nothing either, so sensing is not the cause.
A likely reason is that a bus which is seen 2 s before the line can hardly get an extension, so that it mostly gets an early green while it already waits. That was not measured.

From 140 m, buses gain 31% and the others lose 24%. The range alone therefore does not reach the target. The simulated controller ignores the predicted arrival and grants every request, 100 per run, each of which can cut a side street to its minimum.
Untried: granting only an extension that the bus can use, a reservice time, and repaying the side street in the next cycle. The demand was chosen before any result and not changed afterwards, except that buses went from one in 90 s to one in 60 s for a larger sample.

## What a longer range needs

The adapters take `range_m` from the map's endpoint, and their tests run at 200 m. The 40 m are fixed in `maps/documents.py`, in fusion's `lifecycle.py`, `publication.py` and `unsent_objects.py`, in the planner's `ranges.py`, `targets.py` and `omissions.py`,
in `pole/selection.py`, and in the coverage grid. Coverage matters most: a distant zone that nobody sees must read as unobserved. The simulated radar reaches 100 m.
