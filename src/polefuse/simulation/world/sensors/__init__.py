"""Camera, radar and microphone models, and the stand-in encoder.

Sensors
-------

In this table, sigma is a standard deviation, and `r` is the ground range to the object's centre.
`visible` is the share of 32 points in the object's volume that a ray from the pole's top reaches
without crossing another box. There are no buildings, so poles see neighbouring intersections as far
as their range allows.

- Field. Camera: All round to R = 70 m; 45 m for cyclists and pedestrians. Radar: ±60°, 100 m.
  Microphone: Trucks and buses, 200 m, also when hidden or standing.
- Detection. Camera: 0.95 · visible · (1 - r²/R²). Radar: 0.9 · visible for motor vehicles,
  otherwise 0.6 · visible; half below 0.5 m/s radial speed. Microphone: 0.9.
- Range sigma. Camera: 0.1 m + 0.03 r. Radar: 0.25 m. Microphone: none.
- Bearing sigma. Camera: 0.5°. Radar: 1.5°. Microphone: 8°.
- Motion sigma. Camera: Heading 10°; pedestrians 30°. Radar: Radial speed 0.2 m/s. Microphone: none.
- Objectness separation. Camera: 1.0 sigma · √visible. Radar: 0.5 sigma. Microphone: none.
- Class separation. Camera: 2.6 sigma · √visible. Radar: 0.7 sigma. Microphone: 1.0 sigma.
- False candidates. Camera: 2. Radar: 4. Microphone: 0.
- `night`. Camera: Detection and separations x 0.7.
- `rain`. Camera: Detection x 0.85. Radar: 8 false candidates.

Errors
------

Every error is a first-order autoregressive process with a time constant of 0.5 s. A miss occurs
when such a process crosses a threshold. In each frame, a sensor's range and bearing errors are
tripled with probability 0.05. Each pole also misjudges each object's centre by sigma = 4% of its
length and width, with a time constant of 5 s. A pole's pose has a constant error of sigma = 0.2°,
and 0.1 m per axis.

The evidence that a candidate is real, or has a class, is noise of unit variance. The separation in
the table is added for a real object and for the true class. Half of the camera's class variance is
one draw per object, which all poles share.

Candidates
----------

Camera and radar detections are merged without association errors. Range and bearing are weighted by
inverse variance, and evidence by its nominal separation.

A long vehicle yields `round(length / 4 m)` candidates, each of which reports its centre. They share
the centre error, and 75% of every other variance. Each of the three loudest sounds yields four
bands, which also share 75% of their variance. Amplitude falls as 1/r, and a bus has 12/7 of a
truck's.

False candidates are fixed points, spread uniformly over the sensor's field within 40 m of the pole,
and last 2 s on average. Each has one modality, normal measurement noise, a random heading, and the
evidence of a class that is drawn from the mix.

Tokens
------

A pole keeps its 64 most confident candidates, and reports a truncated view if it has more than 64
within 40 m. Confidence is the evidence that the candidate is real, plus 1 if both camera and radar
detect it.

A candidate keeps its token index through five missed frames, during which the token is unused. A
new candidate takes the least recently used index. Two candidates that are measured within 2 m of
each other swap indices with probability 0.05 per frame.

A token's salience is its box's diagonal or its loudness, divided by 1 + r / 60 m, with 10% noise.
Each band of a sound has 0.6 times the salience of the one before, and an unused token has 0. A
token's location is its measured position on a 2 m grid. A sound is placed 120 m along its bearing.

Field sensors
-------------

Their parameters are engineering judgement, not measurements. A vehicle is a car, truck or bus.

Item | Change from the standard sensors
- Tokens: A vehicle yields one candidate. Tokens are sorted by confidence in every frame, ties by
  salience, and unused tokens come last.
- Size: The camera measures length and width with a log-normal error of sigma 15%. Half of that
  variance is fixed per pole and object. Clutter draws its size like a generated object of its
  apparent class.
- Salience: It uses the measured range and size. A radar-only candidate gets the mean size given its
  class evidence. A sound keeps its received loudness, with 10% noise.
- Range and bearing: Every sigma, the microphone's too, is 1.5 times as large. Half of the variance
  is fixed per pole, sensor and object.
- Centre: The measured centre lies a quarter of the way from the true centre to where the line of
  sight enters the footprint.
- Heading: At each pole, a vehicle's heading is reversed in 5% of one-second periods.
- Latency: Each pole's view is older than the frame by its own fixed 30 to 60 ms, which it does not
  report. Objects are interpolated between frames.
- Calibration: sigma is 0.5°, and 0.25 m per axis.
- Extra false candidates: Each pole has six more, which are stationary, lie within 40 m and live 30
  s on average. A third are camera-only; the rest lie in the radar's field and both sensors see
  them.
- False pedestrians: Each intersection has three permanent ones, on the pavement 10 to 30 m along a
  leg. Every camera within 30 m sees them.
- Ghosts: In 10% of two-second periods, a vehicle that is in the radar's field, within 60 m and
  faster than 0.5 m/s has a radar ghost. It lies 3 to 8 m further from the pole and within 10° of
  the vehicle's bearing, with the vehicle's radial speed and class.

The phase of each period is random per pole and object. All clutter has a false candidate's
objectness, and is never missed or hidden.

The other `[sensors]` keys replace the profile's value rather than add to it.
Below 10 Hz, each pole takes new views on its own evenly spread subset of frames, and repeats the
same bytes in between. A narrow camera keeps the number of its camera-only false candidates.

Encoder
-------

One encoder serves both worlds. A candidate has 19 fields: x and y, sine and cosine of heading,
radial speed, sine and cosine of a sound's bearing, objectness, three modality flags, five class
values, the logarithms of length and width, and a flag that says whether those two were measured.
Each is standardized with fixed constants and is 0 where absent. Visibility and object IDs are not
encoded.

The other 109 values are appearance: independent normal values, new for each pole and frame, that
hold half of the total variance in either world. A fixed orthogonal matrix mixes all 128, and the
result is rounded to float16. An unused token is isotropic noise with the total variance of a used
one.
"""
