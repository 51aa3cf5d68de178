"""Estimates each pole's errors from its disagreement with the other poles of its intersection.

What fusion applies
-------------------

`applied_poses` limits every correction, because traffic often resembles a wrong survey: two queues
that leave one signal match as well as one queue that is a lane off.

An estimate becomes a proposal if the limited correction would leave a vehicle at 25 m and 10 m/s
more than 0.6 m off. That is a shift of 2.1 m, a turn of 3.5° or a latency of 160 ms. A pole with a
proposal gets no correction until `polefuse site adopt-corrections` accepts it.

Situation | Until then
- The other poles single it out: they agree with each other, or it has only turned about its own
  position, or it is late: It is excluded.
- Several explanations need equally few faults, as with two poles and a shift, or two against two.
  Or every pole is wrong: All those poles are doubtful. They are fused, but no alarm starts between
  objects that only they place together. If they are up to 3 m apart, each moves up to 0.95 m
  towards the others.
- It lacks eight vehicles in a row that a verified partner sees in its view, and reports other
  objects there or none at all: It is doubtful.

Results name excluded and doubtful poles, and do not count their views as observed. What only an
excluded pole sees is unobserved until its proposal is accepted. Each result also has a
`survey_status`. Two poles that are over 1.5 m apart are reported even if their corrections
reconcile them.

Method
------

The estimator compares tokens with tokens, because a fused object already contains the errors of the
poles that saw it.

In each frame:
- Keep sightings. Module: `collection`, `sightings`. Each pole's newest token of every object is
  kept for 0.8 s, so that poles can be compared at a small budget too, and with all their sensors.
- Detect jumps. Module: `knocks`, `landmarks`, `knock_fit`. The objects of an upload become
  landmarks, and its next sightings are tested against them for up to 2.5 s. A turn, a shift or a
  delay is accepted at log-odds of 6.5. A knock is applied, and refined for 5 s. A delay of 0.23 to
  2 s needs another pole's confirmation, and becomes a proposal.
- Review a knock. Module: `knock_review`. Without a partner, a knocked pole's sightings are tested
  against the paths of its road users from before the knock. It is doubtful after a silence of 6 s
  until they confirm the knock, and the knock ends once they fit the accepted pose instead.
- Test a knocked pole's sensors. Module: `turned_paths`, `paths`. It is also doubtful while some of
  its vehicles are on those paths only under the accepted pose.
- Ask witnesses. Module: `witnesses`. The other poles' newest sightings confirm or refute a jump.
  They also readmit an excluded pole that fits its accepted values again.
- Compare. Module: `comparison`, `matching`, `agreement`. All sightings of an intersection are
  matched. Each pair of poles keeps statistics, which decide when it is verified or searched.
- Refine. Module: `least_squares`, `priors`, `noise`. Recursive Gauss-Newton steps update seven
  errors per pole, and its noise. A heavy-tailed prior attributes a disagreement to one pole.
- Exclude. Module: `health`, `standstill`. A pole is excluded if it keeps lacking objects on which
  two others agree, in seven of 32 directions, or if its objects report a speed but stay in place. A
  pole that has never agreed may watch other lanes, so it must lack them on the paths of its own
  road users, unless its objects form no tracks.
- Test single sensors. Module: `turned_sensors`, `voters`. A pole is also excluded as inconsistent
  if, in some directions, it reports most of its partners' road users turned by one angle, or late
  by one lag of up to 0.75 s.
- Check the neighbours. Module: `neighbour_surveys`. A large offset from the next intersection's
  survey makes the results of both `unverified`.
- Learn the view. Module: `field_of_view`. Detections and misses by bearing tell the filter where a
  camera's silence means nothing.

The frequency of this work depends on the state of the intersection. Anomalous tokens or a possible
knock make it alert in the same frame.

State:
- New, changed or suspect. Seconds between tests for a jump: 0.3. Between comparisons: 0.3.
- Alert. Seconds between tests for a jump: 0.6. Between comparisons: 0.6.
- Settled. Seconds between tests for a jump: 0.6. Between comparisons: 1.8.

At a small budget, every upload is tested for a jump. A settled intersection whose poles are all
verified becomes dormant after about 20 s: it is refined every 2.4 to 5 s, and a search needs three
times the suspicion.

The package `proposals` runs between frames, on each pole's last 1,024 sightings of moving road
users. It works in steps of about 1 ms, each on a timer of its own, from 20 ms after a frame is
fused. There are up to ten steps per frame, or one on a busy worker, and one per eight frames for 25
intersections in the long run. Steps are counted and not timed, so virtual time stays deterministic.

Between frames:
- Search. Module: `search`. A Hough transform gives one candidate for each fault: a latency of up to
  10 s, a turn, a shift of up to 80 m, both, a range scale, or a mirrored axis. Iterative closest
  point steps refine it.
- Weigh. Module: `evidence`, `reconciliation`. A road user counts if the pole follows another pole's
  track of it under the candidate, and not under the estimate. A crowd counts as one, and a vehicle
  counts less in a dense stream. If all travel one way, a vehicle counts only until it stands in a
  queue. A change needs at least three vehicles, or two for a small fault of verified poles or in
  two-way traffic. A latency that only moves tracks closer needs six road users in several
  directions.
- Verify. Module: `reconciliation`. Two poles are verified once they follow each other's tracks of
  at least two vehicles or three pedestrians, with a mean offset under 0.7 m.
- Attribute. Module: `attribution`. Traffic shows only relative poses, so the explanation with the
  fewest faults is chosen. A heading error that all poles share counts as one fault.

A proposal ends when the pole fits its accepted values again, or when about eight vehicles in a row
contradict it.

Failover and restart
--------------------

Every decided plan carries the knocks, proposals and exclusions, so any next owner has them. Fine
corrections, noise and fields of view go to the standbys every 3 s, so a new owner continues
verified intersections as dormant. All of it survives a site change, except for a pole whose survey
changed.

The vote log keeps the newest plan, so knocks, proposals, doubts and exclusions also survive a
restart of all replicas, as do the paths of a knocked pole without partners. The rest is learned
again, and results are `unverified` meanwhile.

Limits
------

- An error that all poles of an intersection share cannot be observed, because a shifted or delayed
  world is as consistent as the true one. The runbook checks it against a landmark.
- A pole that shares no moving road users with another is never verified. `status` lists it, and
  results are `unverified`. Its survey may be wrong by any amount.
- A wrong survey or latency causes duplicate objects until it is found. That takes a few seconds in
  steady traffic, and can take over a minute if vehicles are rare or often occluded. On a one-way
  approach it needs three vehicles that both poles see arrive. Until a pole has agreed with another,
  results are `unverified`.
- Among pedestrians alone, the repair of a latency of 300 ms can take over a minute to find.
- Until a latency is found, late poles show a copy of each vehicle behind it. Two moving vehicles in
  line therefore raise an alarm only if some pole has seen both at once, or the follower is faster
  than the leader has been.
- If most poles are wrong in the same way, the correct ones are excluded instead. Check a proposal
  against the mount before you adopt it.
- A knock needs about four objects in view, and more if no other pole sees them. One during a gap of
  over 2.5 s, or one that shifts all objects along a carriageway, may be the traffic's own motion.
  It then becomes a proposal, if other poles see the same road users.
- One sensor of a pole that turns by about 5° or less may stay unnamed, since the correction of the
  whole pole divides the error between its sensors.
- So may one with a narrow field beside a wide one, if most vehicles never enter that field.
- One turned sensor of a pole without partners is found only if its turn was taken for a knock.
- The test for a knock is statistical. Only an inertial sensor on the pole would make it independent
  of traffic.
- Published ellipses are lengthened along the velocity for an unobserved latency of up to about 150
  ms. The filter parameter `published_latency_sigma_s` sets its standard deviation.
"""
