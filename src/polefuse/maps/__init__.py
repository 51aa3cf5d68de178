"""A site's map: approaches, lanes, stop lines, crosswalks, detector zones and ignored areas.

A direction from which at least four vehicles came gets a proposed straight approach. It gets a stop
line just ahead of where the first vehicles of its queues waited, if at least three did.

Features are related by their positions: a lane or a detector belongs to the approach that holds
most of it, and a stop line to the nearest approach. An approach or a crosswalk without a name is
called after its side: `north`, `east`, `south` or `west`.

Write a list as text with commas, such as `left,through`, or as an array. Numbers may be text, and
an empty value counts as absent. Other properties are kept and have no effect; the command lists
them, so that you notice a misspelt one. The member `polefuse_map_version` is 1, also if an editor
has dropped it.

- If the map has approaches, a vehicle beyond 40 m is listed only within them, with a margin of 1 m
  plus 2.5% of its distance. `map propose` then sees no further than they reach, so propose after
  setting the range and before drawing.
- Pedestrians, hazards, counts and conflicts stay within 40 m.
- What no sensor is known to see is in the unobserved area, in cells of 6 m. Beyond the range and
  the approaches, that area means nothing.
- A `dense` bundle, and agents of version 0.2.0, cannot encode ranges over 150 m from the pole. What
  lies further from every pole is unobserved. If that comes within 60 m of the centre (40 m at the
  default range), the results are incomplete, with the reason `out_of_range`.

The API
-------

Request | Answer
- `GET /v1/map`: The features of all intersections that the token may read.
- `GET /v1/intersections/{id}/map`: One intersection's features, from a replica of its sector. The
  member `polefuse` has its `name`, `latitude`, `longitude` and `range_m`, the `site_revision`, and
  a `tag`, which is also the `ETag`.
- `PUT /v1/intersections/{id}/map`: Replaces them, on any node, and needs an admin token. The answer
  has `site_revision`, `tag` and `unused_properties`. An invalid map gets 400. With `If-Match`, a
  map that somebody else has changed meanwhile gets 412, unless it equals the new one. With
  `keep_phases=true`, a map without the last zone of a phase gets 409. After an error, the map can
  be saved only if the answer has `may_take_effect`. Repeat such a request, or one without an
  answer, on any node. A node starts no round for a client that has disconnected.
"""
