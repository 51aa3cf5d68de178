# What a pole knows about its own view

## Problem

The first release trusted the encoder in four ways, and a review broke each of them.

| The encoder | Result |
|---|---|
| Sorts or shuffles its rows | Accuracy 37 or 32 instead of 98.8 |
| Returns NaN | An empty road with an evidence age of 0 |
| Repeats the detections of a 4 Hz camera | Declared frozen; 112 of 263 frames abstained |
| Takes 115 ms | Every frame abstained, while the pole logged "receiving grants" |

The server sees a few quantized tokens of each view. The agent sees all of them exactly, so it now
makes these decisions, and states the outcome in one byte of every upload's header.

## Token order

The agent runs its own tracker and numbers the candidates. It first sorts the used rows by a hash of
their content, so results are identical, byte for byte, for every order. We considered a bonus for a
row that kept its index. That would have helped only the simulator's standard world, and made results
depend on the order again.

With fusion weights that were fitted on the simulator's perfect indices, one 10 s run fell from 98.72
to 98.57. On the field world, more than nine objects in ten keep their index from one view to the next.

The first version took 73 µs per view under the profiler, and selection ran the token head a second
time. Doing both in one pass left 60 µs, and cut selection from 35 to 17 µs. That is nothing on a pole,
but a load generator pays it 1,000 times a second per sector.

## Repeated images

| Option | For | Against |
|---|---|---|
| Send the repeat, and let the server drop tokens that it has fused | A lost image gets a second chance | A 4 Hz camera wastes 60% of its bytes |
| Send nothing | No bytes | It looks like loss to the planner and to the close rule |
| Send a header that says "no new image" (chosen) | 41 bytes | A lost image is gone |

We did not build the first two. With the third, one lost image at 4 Hz leaves a gap of 400 ms, which the
three-frame evidence window would turn into an abstain. A "no new image" upload therefore keeps the
previous image valid, up to 900 ms, and the result states the true age. The limit is needed: a link that
drops only large datagrams would otherwise deliver these headers and no image, for ever.

Every view of an empty road is the same, so an empty view never counts as a repeat. A view with equal
tokens and a newer timestamp does count as one, because a stuck camera usually has a working clock.

## NaN

A threshold on NaN scores gives zero salience, so checking only the used rows would still publish an
empty road. Checking every row would break encoders that leave unused rows uninitialized. The agent
checks the used rows, and also refuses a view in which no row at all is finite.

The first check passed infinite locations. Numba tests `x - x` in `math.isfinite`, and our reassociation
flag reduced that to 0 for a sum. `abs(x) < inf` survives the flag.

## Slow encoders

A grant waits 50 ms for its frame's view. A later view is assigned to the next frame whose grant can still
be spent in time. The obvious alternative, to send whatever is newest at each capture time, has a trap:
after one slow call, every later view would miss its own frame by a few milliseconds.

## Changing the bundle

The first idea was that a pole starts a new boot with the new bundle. Grants are decided up to eight frames
ahead and name a boot, so each switch would have lost up to 0.8 s of that pole. Now each grant names its
bundle, at 4 bytes, and the owner decodes each pole with the bundle in the decided plan. A new key does need
a new boot, so both sides keep the previous boot until its grants have expired.

Plans used to carry the bundle's hash, and a replica with another bundle ignored them. It then learned
nothing about the poles, and noticed its mistake only as the owner: 22 of 300 frames abstained after the
primary died. Such a replica now follows the plans, sees that no pole uses its bundle, and declines to own
the sector.
