"""The probabilistic model of existence and class for detections.

Terms of the odds in docs/design/fusion.md
------------------------------------------

Term | Meaning
- m: A sensor's mean log-odds for the slot. Without "max", that of the owner, which is the sensor
  with the most support.
- L: The likelihood ratio of m, for the owner's false against its real detections. Both are normal,
  and a fifth of the road users may score anything.
- c: The odds that the tokens coincide by chance: a product of the density of unrelated detections
  over each token's predicted density.
- g, b: The owner's rate of transient sources, and the rate at which standing road users appear.
- K: The support of the other sensors. Each gains 1.5 per hit and loses 0.7 per frame without the
  slot, within 0 to 6.
- V: Evidence of motion, from 0 to 6.
- M: Σ -log(1 - 0.8 v) over the other sensors that miss the slot, where v is a sensor's learned
  visibility there. v is 0 outside the fields that its pole has declared, and where it has seen no
  traffic. A neighbour or a long vehicle in the line of sight leaves a fifth of v. A shelter or
  darkness can hide a road user from all other sensors, so M is at most 1.5 if the slot stands or a
  sensor is confident of it. Otherwise it counts 1.5-fold, up to 8. K and V fall by M per second, or
  by 4 M if the slot stands. That fall, clutter and transient sources only delay a road user. For
  them, a sensor that has seen no traffic there counts too, as far as M stays below 1.5.
- E: Σ -log(1 - P_d) over the images since the last hit, at most 6 per second and sensor. P_d is
  lower for a slot that the sensor has often missed and found again. A lost or ungranted image adds
  nothing.
- θ, θ₂: 0 and -0.75, which are scores of 0.5 and 0.32. θ is lower for a sensor whose road users
  score low. Both rise to at most 0.45 for a sensor with many false detections, but only where a
  sensor that misses the slot has seen road users of its group.
- h: 0.4 / (1 + (age / 4 s)²), since a source that has lasted seldom ends in a given image.

The score is P, lowered if the position is unknown: for a single token, for a missed slot with
metres of uncertainty, and for a fast first step in a standing queue. The part of a score above 0.5
then shrinks with the position's variance and with the doubt of `ranking`, which ranks the objects.

A sensor is confident of a slot that it has scored for about a second at 0.68 or more, or nearly as
it scores its road users. The exception is a radar's possible echo (`echoes`): a slot that only it
has, below its usual scores and below 0.77, that has always moved with a vehicle that another sensor
confirms. It lies behind that vehicle, at the same range, or abreast as in a mirror. Its velocity
must fit that no worse than keeping pace, and clearly better if it may be a cyclist. Misses count
against an echo also where the other sensors have seen no traffic.

A road user whom one sensor steadily scores at 0.5 or more is therefore published where no other
sensor can see, and from about 0.7 anywhere. That takes two or three images, or up to about 10 s if
it stands and the sensor has transient sources with similar scores.

What is learned
---------------

Per sensor | From
- Mean and variance of real log-odds, for motor vehicles and for others; P_d: Slots that have
  moved or that other sensors support, with P > 0.8 or a confident sensor.
- Visibility, in 32 bearings and 8 ranges, for both groups: The hits and misses of those slots with
  a confident sensor, whatever their P, one per 4 m or 20 s. A cell falls back on its bearing, and
  that on the sensor.
- Variance of its persistent position errors: Its mean offsets from other sensors in those slots.
- Mean false log-odds, clutter per image, and g: Slots that ended with misses, without motion or
  support.
- q, the share of road users with a second box, for both groups: Slots that ended as duplicates.

A waiting road user has not ended, so it never teaches a sensor that its score is false. Learning
takes about 10 s of traffic, in which more transient sources are published.

Every 3 s, the owner sends the standbys m, K, V, the age and the detection rate of each slot below 2
m/s. These statistics, about 1.3 kB per sensor, go with them for the first 30 s, then every 12 s,
and to a standby that lacks them. A new owner continues from both. For any other slot, the published
score is its prior, and fades within about 3 s, like every published class. A new survey of a pole
resets only its visibility. After all replicas restart, everything is learned again.

Class
-----

    log P(class) = 0.3 log prior - 6 Σ w · sqrt(e / 1.1 s) + constant

For each sensor, e is the time for which its labels have favoured another class, up to 1.1 s, since
one sensor repeats its errors. It fades within 8 s. The weight w grows with the sensor's mean score.
All radars together weigh 0.62, because many call everything a car. A speed over 5 m/s counts
against a pedestrian. `alternative_class` is `pedestrian` for a detected cyclist below 2 m/s.
Otherwise it is the steady label of a sensor that disagrees on whether the object is a pedestrian,
or else another class with a quarter of the last 50 or so camera labels, or else a second class with
a probability over 0.2.

One body or two
---------------

Two points of one body are at most its size apart. For a gap of z standard deviations beyond that
size, the log-odds of one body are B = 2 - z²/2, and within it up to 4. The deviation holds both
sensors' scatter and persistent errors, and 0.15 s of travel is free. It is smaller for two
pedestrians or cyclists that each lie outside the declared fields of the other's pole.

- Two slots also have J. An image with both adds 0.7 log(P_d / q), up to 3, less up to 4 if its
  boxes overlap. An image with one subtracts up to 0.7. The weaker slot is removed at B - J > 4. It
  has `duplicate_of` from B - J > -2, or if no sensor follows both and they may be the two ends of a
  vehicle whose axis is unknown.
- One slot is split if two of its sensors' mean positions give B < -0.5. Vehicles are split only
  while they stand, because two that drive in lockstep are less likely than a wrong survey. A
  pedestrian and a cyclist that were split lose J again while their slots overlap.

With feature tokens, `neighbours` removes a slot whose poles stay disjoint from those of a stronger
one. With any tokens, it removes a vehicle inside another. A detected one stays if only the other's
typical length encloses it, and an image of the last 1.5 s had a box for each. So does a car
5 m or more from a bus that its camera does not see.

The section `existence` of a bundle's `fusion.json` overrides the numbers in
`existence/parameters.py`.
"""
