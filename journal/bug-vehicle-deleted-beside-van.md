# A vehicle just ahead of a van was deleted

**Found by** a tester model, on real processes (`commissioning/vehicle-deleted-beside-van`). A motorcycle 0.55 m ahead of a pickup, and a car 1 m ahead of a minibus,
were missing from 300 of 300 results, although every image had both boxes.

**Cause.** `neighbours.py` removed any vehicle inside a stronger one. Without measured sizes, that box has the class's typical length: 8 m for a pickup, 12 m for a minibus.

**Fix.** If the enclosing length is not measured and the centres are over 2.7 m apart, the slot stays while one sensor follows both and an image of the last 1.5 s had a box for each.
The model of duplicates then decides, as for any two slots.

**What failed.** At first it sufficed that one sensor supported both slots. A camera that reports a bus's nearest corner passes its one box from slot to slot,
and two of six such scenes then had wrong objects.

**Cost.** A detector without sizes that gives one long vehicle two boxes over 2.7 m apart in most images can now publish two vehicles.

**Test.** `tests/fusion/test_short_trucks.py`.
