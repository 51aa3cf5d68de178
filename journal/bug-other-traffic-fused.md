# A pole that reported other traffic stayed fused, and could count as verified

**The fix below was undone, and the bug is open.** A tester model showed that a queue of trucks between two lanes hides each side from the other, which raises both sums and excluded a healthy pole for 23 s.
Our scenes had no such occluder. The rule would need to know which sight lines are blocked. `experiments/turned_paths_and_other_traffic.patch` keeps it.

**Found** by a model, [while rerunning earlier rows](calibration-rows.md#why-other-traffic-is-not-found). Of seeds 100 to 107, one was excluded at 60 s.

**Cause.** The test for an inconsistent pole counts misses, and every match erases them. Queues under one signal timing match. Partial uploads also discount each miss, and a verification never ended.

**Fix.** `other_traffic.py` has two cumulative sums over moving road users. One counts those of two agreeing poles that this pole lacks on its own paths, and the other counts its own that they lack on theirs.
Both must reach about three vehicles for an exclusion. The second alone ends `relative`, and makes the poles doubtful if it holds for all, as with two.

The first version, with a threshold of 30, excluded the pole in 16 of 16 scenes with three or four poles, after 40 to 65 s, and readmitted it within 15 s of a repair. The shipped threshold is 22.
The test world starts most lanes with identical vehicles, so about half of these poles are rightly verified in the first 10 s.

**What it harmed at first.** After all cameras failed, the radars watched different lanes, but their poles' old paths still covered all of them, so four healthy poles became doubtful.
Paths now count for 40 s and not for a partly blind pole, and a miss off the paths lowers the sum.

**Test.** `other_traffic` is expected to fail.

**Cost.** One more pass over the sightings per comparison. Snapshots carry the sums, but plans do not, so after a restart of all replicas the pole can be fused until it is found again.
