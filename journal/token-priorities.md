# Priorities instead of predictions

## Problem

The first release claimed 1.9 and 2.6 times less uplink than the best baseline. A review found three
faults in that claim. The baselines lacked the hazard forecast. The world was the easy standard one. And
nobody counted the downlink: at equal accuracy `marginal` sent 0.19 Mbit/s up and 1.66 down, against 0.37
and 1.10 for `filling`. Most of the excess was hints, with five bytes for every slot that a pole might see.

The aim was half the best baseline's uplink on the field world, and no more bytes in total. We missed it
with `compact`; `journal/accuracy.md` has the final figures. The figures here come from the replay loop, on
six or eight tuning seeds of 40 s. Fusion was refitted meanwhile, so compare only within a table.
Differences under 0.5 are noise.

## Hints

Once the agent kept indices stable, the server could value an index instead of describing a position. It
takes a token's covariance from the last one received, which also removed its model of the sensors'
fields. On the standard world, with the old fusion and no tuning of the new design:

| Site | Predictions | Hint bytes per frame | One byte per index | Hint bytes per frame |
|---|---|---|---|---|
| `compact`, 0.25 Mbit/s | 97.6 | 7,080 | 96.8 | 1,673 |
| `compact`, 0.5 | 98.5 | 12,987 | 98.2 | 3,636 |
| `dense`, 3.5 | 97.8 | 14,972 | 97.0 | 4,301 |

So predictions were worth up to 0.8 points there, and we gave that up for the downlink, the CPU time and
the independence from sensor geometry. We did not tune the old design on the field world. Four bits per
index then cut the hints at 0.25 Mbit/s from 1,437 to 997 bytes, at 91.0 points against 90.3.

The experiment with a round of grants inside the frame (`grant-timing.md`) relied on predictions, and was
removed with them.

## Windows with priorities

A priority stays useful for half a second if the pole multiplies it by the token's age. That lets one grant
cover five frames, without the greedy allocation.

| Site | Frame grants | Windows |
|---|---|---|
| `compact`, 0.8 Mbit/s | 94.4 | 93.2 |
| `compact`, 1 | 94.7 | 94.8 |
| `dense`, 10 | 93.8 | 93.5 |

Windows now start at 12 tokens per share. With `dense` at 20 Mbit/s, grant datagrams fell from 102 to 24 a
frame, and the planner's time from 1.9 to 1.1 ms, in one run each on a busy host. A window holds at most an
equal share, so it cannot serve a budget at which poles must take turns. Lifting that limit is the most
promising way to cut the remaining downlink.

## Tuning

| Change, `compact` at 0.25 Mbit/s on the field world | Accuracy |
|---|---|
| The standard world's parameters | 80.4 |
| A quarter of the hazard weights | 81.3 |
| Three times the expected new tracks | 81.6 |
| Four times the discovery value | 78.8 |
| Planning for doubtful slots too | 79.1 |

These started from a half-fitted fusion. The useful clue was that `rotating` delivered 404 tokens a frame in
24 datagrams, and `marginal` 211 in 33. The greedy opened a pole as soon as its tokens paid for a header,
although poles that were already open would have sent most of those objects at a lower threshold. We added
a factor on the header's cost, and five independent evolution strategies raised it to between 3.6 and 9. We
ship 3.2, because abstains grow with it: 0.9% of frames at 3, and 1.2% at 5.

The strategies also agreed on three things that we had guessed wrongly. Distant new tracks are worth
sending (the range at which their value halves went from 55 m to over 100). Three-byte tokens are good
enough. And a track's averaged confidence deserves a high exponent, which alone had seemed to lose 2.4.

Fewer and larger uploads broke the rule that each intersection sends one early, which had relied on a small
upload existing by chance. The allocation now caps that upload. Abstains with `dense` at 2.5 Mbit/s fell
from 0.10% to 0.04%, measured together with the lower header factor. The tuned ranking also made economy
plans cost 4.0 points with `compact`; a lower threshold and 4-byte tokens brought that to 1.2.

## Why half is out of reach

With the forecast and the tracker's confidence, `sector_top_k` is within 2 to 3 points of `marginal` at
0.25 Mbit/s and within about 1 at 0.5, where `filling` ties with the final fusion.
A `compact` token takes 3 bytes and a datagram about 50, and every
intersection needs a datagram in most frames. Little is left to choose. With `dense`, tokens dominate, and
the planner saves more.

| Idea | Result |
|---|---|
| A 2-byte rate | Its position error is 2.5 m. No tuned baseline chose it at 0.25 Mbit/s or above. |
| 6 or 8 bytes instead of 5 at 20 Mbit/s | 95.82 and 95.85 against 95.87 |
| Smaller headers | Not built. Only 4 header bytes and the 8-byte tag are ours, and the view code added one. |

Baselines were tuned by coordinate descent at each budget. It stuck for `filling` at 0.25 Mbit/s, where the
settings of `sector_top_k` were better, so we copied them. Three points at 20 Mbit/s were not searched,
and take their settings from neighbouring points. `confidence` at 5 Mbit/s keeps its earlier settings.
