# A platoon between two close intersections moved a waiting person by one headway

**Found** by a tester model, on real processes, with exact surveys. It was a regression of 2a7f8b58, which [subtracts a neighbour's large offset](foreign-tokens.md#large-offsets).
The person was absent from 467 to 537 of 620 complete results, in 10 of 10 scenes.

**Cause.** Where two fields of view meet, a car and its leader look like one car under a survey error of one headway. Four such pairs established the offset, which then confirmed itself.

**Fix.** Such pairs exist only within one headway of the border, whereas a survey error pairs a car with itself throughout the shared ground. The samples must now span their offset plus 12 m.

Two other rules were rejected without a run. Voters in both directions prove nothing, since queues discharge at one spacing either way. Leaving unmatched tokens unshifted would save the person, but shifted cars would still vanish into their leaders.

**Test.** `tests/sector/test_platoons_between_neighbours.py`. Two of its three cases lacked the person in 150 of 150 results. The tester's scenes, also with overlapping fields, now lack nobody.

**Cost.** A real offset is not corrected if the two intersections share less road than that.
