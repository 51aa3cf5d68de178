"""The stored and JSON forms of a result.

Binary streams
--------------

With `Accept: application/vnd.polefuse.rows.v3`, a live stream carries the same results in about a
fifth of the bytes, usually one packet each. The client library uses it. A gap shows as a jump in
`frame`. Each record has these parts, little-endian and without padding:

Part:
- Header. Count: 1. `u32` size of the rest, `i64` frame, `u32` phase in ns, `u8` length of the model
  hash, the hash in ASCII.
- Result. Count: 1. `u32` intersection, `u8` abstain reason (0 for a result, then `no_evidence`,
  `failover`, `overload`, `outage`), `i32` evidence age in ms (-1 for null), `u16` counts of
  objects, hazards and poles, `u8` `is_incomplete`; `u8` 1 if the result has `impaired_poles`,
  `unobserved_area_m` and `survey_status`, `u8` count of impaired poles, `u16` count of rectangles,
  `u8` survey status (unverified, relative).
- Object. Count: per object. `u32` ID, `u8` class (car, truck, bus, cyclist, pedestrian), `u16`
  score x 1000, `i16` x and y in cm, `i16` vx and vy in cm/s, `i16` heading in 0.01 rad, `u8` length
  and width in dm, `u8` sigma x and sigma y in steps of 2 cm, `i8` correlation x 16; `u16` further
  length in dm, `u16` 1 + the index of the object in `duplicate_of` or 0, `u8` 1 +
  `alternative_class` or 0.
- Hazard. Count: per hazard. `u32` IDs a and b, `u8` kind (crossing, rear_end, sideswipe, head_on,
  pedestrian, cyclist), `u16` score x 1000, `u16` time to collision in 0.01 s, `u8` `is_alarm`.
- Pole. Count: per pole. `u32` pole, `u8` token count.
- Token. Count: per token, in pole order. `u8` index minus the pole's previous index, `u16` rate.
- Impaired pole. Count: per impaired pole. `u32` pole, `u8` reason (silent, blind, partly_blind,
  excluded, doubtful, truncated, recovering, out_of_range).
- Rectangle. Count: per rectangle. `i16` west, south, east and north in m, `u8` users (1 vehicles, 2
  pedestrians, 3 both, plus 4 for `is_provisional`).

A flag is 0 for false, 1 for true, and 2 if the result has no such field. The stream `rows.v2` lacks
the last two parts, and the fields after each semicolon. A request that lists it always gets it. A
request for any other version gets status 406.

In Python, `polefuse.results.row_records.parse_record` turns a record without its size into a
`Result`, and `polefuse.results.row_stream.render_record` into the bytes that a reread returns.

With `Accept: application/vnd.polefuse.outcomes.v1`, a sector's `history` is sent as stored: per
frame a `u32` size, an `i64` frame and the stored outcome. Read it with
`row_stream.iterate_outcomes` and `rendering.render_results`. If `history` starts at a frame that
is lost or not retained, the error's body has a `gap`, with its `reason` (`before_start`,
`expired` or `lost`), its `first_frame`, and the `stop_frame` at which to continue.

A sector's live stream can carry these records too, at a third of the size of its rows. List both
media types in `Accept`, separated by a comma, and check `Content-Type`. The node sends whole
outcomes if the token is not limited and the request covers at least a third of the sector's shard.
In a shard of several sectors, the request must list its intersections, and the outcomes hold the
whole shard. Otherwise it sends rows.
"""
