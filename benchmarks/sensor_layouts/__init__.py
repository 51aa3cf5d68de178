"""Measures missed and false road users, and the unobserved area, on random sensor layouts.

python -m benchmarks.sensor_layouts [--first-seed 2000] [--seed-count 96] [--jobs 8] [--each]

A layout is one intersection with 1 to 8 poles, whose cameras and radars have wide, narrow or short
fields, declared or not. Streets can be one-way or quiet. Cameras can miss a class or, at night,
some road users. A sensor can be removed or turned, and a pole knocked. Each layout plays through
the production encoder, agents, planner and replicas in virtual time.

Columns, within 36 m of the centre and at a score of 0.5:

- Confident absent: Of the road users that a working sensor has reported for 1.5 s, in 70% of its
  images and with a mean score of 0.7, the share that is absent where the result claims to observe.
- Sole absent: The same share of those of them that only one sensor can detect.
- Visible absent: The same share of all road users that a working sensor could detect for 1.5 s.
- Hidden absent: The same share of the road users over 3 m outside all working sensors' fields.
- False: Objects without a road user, per 100 visible road users.
- Covered, unobserved: Of the used lanes and pavements inside a working sensor's field, the share
  that is called unobserved.
"""
