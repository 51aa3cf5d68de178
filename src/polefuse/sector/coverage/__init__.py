"""Which poles a result lacks, and which part of its intersection nobody observed.

Impaired poles
--------------

`impairments.py` combines each pole's answers to its grants, its reports on its view, and the state
of calibration into one reason. A pole without a session counts as missing a grant in every frame.
`recovery.py` then keeps a pole impaired for 0.4 s after its first new image, or for up to 1.2 s
while objects are unconfirmed. That follows silence, any other impairment of at least 1 s, and a gap
of 1 s in the results.

A new owner reads the reasons from the newest decided result, and keeps each until that pole has
uploaded. If the intersection abstained there, all its poles start as `recovering`.

Declarations
------------

A pole's declaration holds the polygons of its sensors, and says whether every sensor has one.
`wire/field_of_view.py` cuts it into fragments of 20 bytes, so a polygon with up to six corners
needs one. The pole sends them to each replica in turn, without end, which repairs losses and
restarts. They use the hello slots that need no hello, and at least every fourth slot, so they take
no further budget. At the shortest hello period, a round takes 9 to 24 s per fragment, and at the
longest 30 to 60 s.

Replicas also exchange their fragments every 3 s, so a restarted one has them before it owns a
frame. A declaration is valid for one run of the agent, and until a fragment of a newer one arrives.
Without one, a pole counts as undeclared. It observes nothing while its declaration is incomplete or
exceeds the limits, and for up to 2 minutes after the restart of an agent that had declared all its
sensors. Plans list those poles, so the same holds after a restart of all replicas. The polygons are
placed at the accepted pose plus any knock.

Maps
----

Each intersection has a grid of 2 m cells, with a layer for vehicles and one for pedestrians. A cell
holds the last eight road users that were published in it with a score of 0.5, each as the set of
own poles that reported it. A pole counts if it sent the token, or named it in a summary, both in
the 0.8 s before and in the 0.8 s after. Excluded and doubtful poles do not count. A standing road
user is added every 2 s.

A pole is a witness of the cells in which it has reported a road user that travelled 4 m. Clutter
and objects that never move can thus refute coverage, but not establish it. A pole stops being a
witness when its agent restarts, a sensor is taken out of service, its declaration changes, or it is
knocked (`sensor_fields.py`).

A cell is covered if a working pole declares its centre, or if a working pole with an undeclared
sensor is a witness near it. For such a pole, covering pedestrians implies covering vehicles, unless
vehicles were missed there.

State:
- All poles work. Near means: In the same block of 3 x 3 cells, which keeps the rectangles few. A
  block with vehicles also covers pedestrians if an adjacent one has had some. Traffic refutes
  coverage: Never, since nothing that was recorded is missed.
- A pole is impaired. Near means: In the cell or its eight neighbours. Traffic refutes coverage: If
  the working poles missed over a fifth of those road users, or most of the cell's own two or more.

The other cells become the rectangles, which are refreshed every 3 s, or every second while a pole
is impaired.

While a pole is excluded for its proposal, its tokens are placed at the proposed pose, and those of
a pole with a turned sensor both with and without that turn. Where the result lacks such a road
user, the cells around it are unobserved for 2 s (`excluded_sightings.py`).

An entry that names an impaired pole is never displaced. What only that pole would see goes
unrecorded, so the others would otherwise soon appear to miss nothing.

With a longer range, cells of 6 m for vehicles surround that grid. Such a cell must be declared
throughout. Otherwise it needs a witness, and two observations in it or in adjacent cells that are
not nearer to the centre, since a sensor's range may end there.
Cells outside the range and the approaches may fall on either side, which keeps the rectangles few.
"""
