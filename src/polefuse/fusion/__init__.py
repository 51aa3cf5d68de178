"""Slot fusion and hazard prediction.

Fusion turns the tokens that arrive for a frame into each intersection's objects and hazards. One
`SectorFusion` object handles a whole sector in one coordinate frame, so a pole also contributes to
the neighbouring intersections that it can see. There, it yields to their own poles if its positions
disagree with theirs (`foreign_tokens`).

The output depends on what the tokens measure. Their order, their indices and duplicates change no
bit of it. Frames may be skipped. A token that was not granted, or was lost, is not a missed
detection: `coverage`, which the planner derives from the poles' summaries, says which absences are
real.

Steps of a frame
----------------

A slot is one tracked candidate, real or false. The modules are in `src/polefuse/fusion/`.

Step:
- Convert. Modules: `tokens`, `calibration`, `noise_floor`. Corrects each token for its pole's
  estimated errors, and sorts the tokens by their values. A detection's variance is at least its
  sensor's scatter from image to image.
- Associate. Modules: `association`, `assignment`, `likelihoods`, `first_steps`, `third_steps`.
  Slots compete for each token, against the birth of a new slot. Feature tokens are matched eight
  poles at a time, and only the unexplained ones sensor by sensor. A slot takes one camera token and
  one radar token per pole; a truck or bus may take several. With slow detections, a vehicle's third
  image corrects a wrong pairing of its first two.
- Measure. Modules: `innovations`, `update`, `sizes`. Compares every token with its slot's
  prediction, and adds the result to the slot's sums.
- Weigh. Modules: `existence/`. With detections, counts each sensor's hits and misses of a slot,
  gives it its class, and may split it.
- Filter. Modules: `motion`, `gaussians`. Applies the sums to the slot's motion filter.
- Correct. Modules: `misses`, `neighbours`, `features`, `networks`, `estimates`. A recurrent network
  per slot gives a correction of the state and its standard deviations, and with feature tokens also
  existence and class. The correction is at most 2.5 of the filter's standard deviations, so it
  cannot erase measured motion.
- Score. Modules: `existence/`. With detections, gives each slot its existence and score, and merges
  duplicates.
- Find hazards. Modules: `hazards`, `alarms`, `pair_features`, `pair_history`, `overlap`,
  `collision`. Samples the probability that two boxes overlap within 1.5 s. A second network
  calibrates it and forecasts hazards.
- Publish. Modules: `publication`. Selects each result's objects, hazards, alarms and tokens.

`passes` and `existence/model` run these steps as five kernels on one `workspace`. To save time,
`deferral` lets resting objects that are near no hazard skip the filter and the network for two
frames, and clutter for up to 5 s. Their tokens wait in the sums, and end the deferral if they show
motion or a real object.

docs/design/fusion.md has the equations.

Alarms
------

An alarm looks ahead, so that it can start in the first frame of a hazard. Let p be the probability
of a hazard within the next 0.4 s, and c the probability that a conflict, which is a hazard of at
least 0.5 s, exists within the next 0.2 s. With feature tokens, the pair network estimates the
score, p and c.

With detections (`detection_hazards`), the score is e_a · e_b · P(the boxes meet within 1.5 s). Each
e is a member's existence divided by 1 + sigma² / 4 m², where sigma² is the variance of its
position. The boxes are sampled with 0.4 of that deviation, because objects in one place share most
of a sensor's offset. The filter lags changes, so a vehicle's speed is advanced by 0.2 s of a
deceleration, or by 0.1 to 1 s of an acceleration as its deviation grows. A deceleration adds to
that deviation, and the angle between its course and that of the last 3 m adds to the deviation of
the course. Both p and c are a moving average of the score. That score decides only the alarm. A
result has the pair network's, times each member's certainty (`existence/ranking`), and for an alarm
at least the smaller of 0.5 and the first score.

An alarm starts when the score exceeds 0.45 and c + 0.05 p > k (1 - p). The cost k of a false alarm
is the parameter `false_alarm_cost`: 2.5, or 2.8 with detections. Boxes that already overlap are
often one object in two slots, so they also need a score of 0.9 in two consecutive frames. An alarm
ends when p and the last two scores are below 0.1, or the hazard is no longer published. These pairs
keep their hazard but have no alarm:

- One member is published as the other's `duplicate_of`.
- Only doubtful poles see one member, and no pole sees both.

A new owner continues from the published objects and alarms. The calibration snapshot gives it each
detector's noise, and whether the detector measures headings. Where none does, an object with a
known axis counts as having moved, and one whose velocity changed by less than 1 m/s² over the last
0.4 s starts as a settled filter. Accelerations are learned again, so a takeover in the last 2 s
before a collision shortens its warning by about 0.2 s.

Limits
------

- A sector has 192 slots per intersection plus 128. When all are in use, new candidates are refused,
  and the result of the nearest intersection has `is_incomplete`. Tracked objects are unaffected.
- With detections, a result has `is_incomplete` while an unconfirmed slot within 40 m has had no
  token for 0.7 s, although its pole still reports it and no pole has missed it (`unsent_objects`).
  So it has for such a published slot, if its position has a variance over 2 m².
- People in a dense crowd hide each other. A result with 28 objects within 5 m of one of them has
  `is_incomplete` too.
- A latency that all poles share cannot be observed. If it is not declared, an object is published
  behind its true position: 45 ms at 40 m/s is 1.8 m.
- Positions are float32, relative to the mean of the sector's centres. Their resolution is 1 mm or
  better within 16 km of that point.
- Objects are tracked to 50 m from the nearest centre, and fast ones to 75 m. One that leaves this
  radius gets a new ID at the next intersection.
- With detections, a road user that is hidden from all sensors for over 1 s scores below 0.5 until
  it is seen again.
- An object that no pole has sent for 6 s is dropped, and sooner if poles keep missing it. After
  2.5 s without an upload from its intersection, it returns with a new ID (`outdated_slots`).
- Microphone tokens are listed in results but do not change any slot.
- The networks were fitted on simulated sensors only. Check the scores against your own site's data.
- A permanent false source with a high score looks like a waiting road user, and is published.
- With feature tokens of a weak encoder, a person whom one pole sees, and who has never moved, has a
  score of about 0.1 for up to 15 s.
- The 3-byte code of a detection carries no score, so at the smallest budgets low scores count as
  real.
"""
