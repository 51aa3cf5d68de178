# Several radars turned a pedestrian into a car

**Found by** a tester model, on real processes. Two to four radars called every target a car, one camera saw a pedestrian, and no result listed it.

**Cause.** A radar's class vote counted less than a camera's, but the votes were summed over poles. A new owner started without class votes.

**Fix.** Radars have no class vote for 3 s after a camera label or a change of owner. A slot's first camera label discards their earlier votes.

**Cost.** Radars with a classifier cannot correct a camera's label.

**Test.** `test_radars_of_several_poles_do_not_outvote_a_camera`.
