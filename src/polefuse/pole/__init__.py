"""The pole agent and the encoder protocol.

When a pole cannot see
----------------------

The agent reports each case below to the service, and keeps running. The pole's uploads then count
as no evidence, and `polefuse status` names the pole and the cause. Its intersection's results have
`is_incomplete`, or abstain if no other pole works. The next good view ends the fault, and
`is_incomplete` ends once its objects are confirmed.

Fault | Cause
- `blind`: The encoder returns `NoView.BLIND`, raises an exception, or returns a wrong type or
  shape.
- `blind`: A salience, a used row, or every row holds NaN or infinity. Tokens are converted to
  float16 first.
- `blind`: The bundle's token head cannot read the tokens that hold most of the salience. Fewer
  unreadable tokens set `is_incomplete` if one has a salience of 0.5.
- `blind`: The encoder has hung for over 600 ms, or its newest view was over 600 ms old when it
  arrived, or has become 900 ms old.
- `blind`: Two agents run with the pole's key file. The service ignores both until 15 s after one
  has stopped.
- `frozen`: The encoder has had no new image for over 600 ms.

A wrong type or shape in the encoder's very first output is an installation error, and the agent
exits with status 2.

Slow sensors and slow encoders
------------------------------

A camera may run at any rate from 2 Hz, although accuracy needs 5 Hz. An image counts as evidence
for up to 900 ms, which leaves a 2 Hz camera 400 ms for its detector. It stops counting sooner if
the next one has not arrived 600 ms after it. Between its images, return `NoView.NO_NEW_IMAGE`, or
simply the previous view: the agent recognizes the same set of tokens, or the same `capture_ns`. It
sends each image with the first grant that it has, and says how old the image is. Likely objects
that do not fit follow with the next grants.

If `encode_frame` takes more than 50 ms, its view is sent with a later frame, again with its true
age. Fusion corrects for that age, and `evidence_age_ms` includes it.

Several sensors
---------------

Everything above applies to each sensor. While one of them cannot see, the others still count as
evidence, the results have `is_incomplete`, `polefuse status` lists the pole as `blind`, and the
pole's log names the sensor. The images that are sent in one frame share the 64 tokens. If two
cameras report one road user in a frame, the agent sends the newer token. Two road users within the
cameras' errors of each other, and at least within 1 m, count as one if neither camera sees both.

The agent expects every sensor that it has been told of since it started, and an omitted one has no
new image. To take a sensor out of service, return `NoView.UNUSED` for it.

Detections
----------

The agent expects the sensors that the bundle was fitted for, and learns of others from their first
line, so write `null` for one that fails to start. An invalid line that resembles an image also
makes its sensor known; a log record or a line of statistics does not. Restart the agent after you
remove or rename a sensor, and fit again if the bundle lists it.

`time_s` may come from the pole's clock or from a correct clock of the sensor. If the pole's is
wrong, the agent tells them apart by the sensor's usual delay. If it was wrong from the agent's
start, and the image's age is plausible on both clocks, the results have `is_incomplete` until it is
repaired.

A hung detector repeats its `time_s` or `image_index`, and is soon `frozen`. So is one that puts new
values on an old list, if two of its objects, or one at over 3 m/s, had just moved further than a
stop allows: 11 cm at 10 Hz, or 1 m at 2 Hz.

- nuScenes' full names, such as `human.pedestrian.wheelchair`, work too. A motorcycle without a size
  is 2.1 by 0.8 m.
- The other names of these data sets, such as `dog`, and `other`, `unknown` and `background`, are
  dropped.
- Any further name is dropped and logged. It may be a road user, so from a score of 0.5 the results
  have `is_incomplete`.
- A pedestrian whose centre lies on a vehicle or cyclist with a score of 0.5 or more is part of it.
  A pedestrian that scores over 0.2 higher than a car, truck or bus is kept.
- Each `bicycle` or `motorcycle` takes at most one `person` as its rider, within 0.7 m across the
  line of sight and up to 8% of the range further away. A bicycle without a rider is a cyclist too,
  so mask out bicycle racks.
- A person who is that far away, or beyond the shortest body of a class without `length_m`, is kept
  once they have been seen for 1.2 s, unless they have moved 2 m together with that vehicle.
  Moving along a row of parked two-wheelers does not count.
"""

from polefuse.pole.detections import DetectionEncoder
from polefuse.pole.encoder import EncodedFrame, Encoder, EncoderOutput, NoView
from polefuse.pole.runner import run_pole
from polefuse.wire.field_of_view import FieldOfView

__all__ = [
    "DetectionEncoder",
    "EncodedFrame",
    "Encoder",
    "EncoderOutput",
    "FieldOfView",
    "NoView",
    "run_pole",
]
