# Which ground does an image show?

**Problem.** A camera called [a black or covered road observed](bug-hidden-ground-observed.md). Plain asphalt has no contrast either, and a dim street must keep its view.

| Option | Verdict |
|---|---|
| Contrast of the declared ground as a whole | A lit half vouches for a dark one. |
| Blind if any part is hidden | Most streets have a dark corner at night. |
| Cells without detail that are dark, or that form an area in which 4% of the image has lost the snapshot's detail | Chosen. The rest of the ground stays declared. |

## Thresholds

Three images of `vtest.avi` were changed as below, given Gaussian noise, encoded as H.264 key frames at CRF 23, and judged against a daylight snapshot. The table has the hidden share of the image, with noise of 2 and of 8 grey levels.
The thresholds were chosen on these same images. No real night, snow or fog was available.

| Change | Detail up to 2, level below 24 | Up to 1.5, below 14 | Up to 2.5 times the noise, below 14 (chosen) |
|---|---|---|---|
| None | 0, 0 | 0, 0 | 0, 0 |
| Brightness × 0.5 | 0.01, 0.01 | 0, 0 | 0, 0 |
| × 0.3 | 0.20, 0.08 | 0.02, 0 | 0.03, 0.03 |
| × 0.2 | 0.41, 0.36 | 0.12, 0.05 | 0.12, 0.15 |
| × 0.1 | 0.80, 0.73 | 0.52, 0.43 | 0.47, 0.76 |
| Fog that leaves 15% of the contrast | 0, 0 | 0, 0 | 0, 0 |
| Fog that leaves 5% | 0.93, 0.83 | 0.83, 0 | 0.71, 0.93 |
| Half the image at level 8 | 0.50, 0.50 | 0.50, 0.49 | 0.50, 0.50 |
| Half at level 170 | 0.50, 0.50 | 0.50, 0.30 | 0.50, 0.50 |
| Half blurred | 0.51, 0.49 | 0.50, 0 | 0.50, 0.51 |

The first guess gave up a dim lawn. Fixed lower thresholds took noise for detail, and at 1.0 a noisy black half was not found at all. A check takes 1 ms, up to four times a second.

## Changes over time

A cell is hidden after 1 s, and visible again after 10 s, so that neither a black car nor headlights change the declaration. The boxes of likely road users keep their cells' state.
The field shrinks at once, and grows at most once a minute. With under a tenth of the ground left, the camera is blind for that image and keeps its field, so the first good image restores it.

An agent that flagged its uploads until each replica had all fragments stayed incomplete for 9.7 s with one fragment, and would for 40 s with a camera's five. The replicas share fragments, so two suffice.

## The polygon

A declaration has 12 vertices per kind, and nodes apply the even-odd rule, so a hole needs no new format: the outline runs to it and back. A greedy search then removes the vertex or edge that costs the least ground and adds no cell more than 1 m outside.

## What the image cannot decide

A cover with detail of its own, such as a leaf over part of the lens, looks like a parked truck. A grey or pixelated privacy mask that the snapshot already has looks like asphalt, and needs `region_px`.

## Plain asphalt

A tester model found both errors on synthetic, smooth asphalt. A cover over a quarter of the image takes too little detail with it (`covered_asphalt`), and a dappled shadow in the snapshot takes enough when it fades, so the whole connected road is withdrawn (`vanished_shadow`).
The second is new with this design.

Two changes fix them, for a plain area of which a quarter was plain in the snapshot too:

- Lost detail counts only if it was brighter than that surface, since a shadow is only darker. The surface's own gain in brightness is the reference, because the sun changes a road and a facade by different factors.
- Three cells of it suffice if at most half as many remain within the area's convex hull, the area has a new border, and its level has changed by 30% against the rest of the image.

The table counts scenes of 60 with withdrawn ground, before and after. The scenes have random ellipses, gains and noise, on seeds that were not used for tuning. Only a cover should be withdrawn.

| Change since the snapshot | Drawn street | Drawn asphalt with six dashes | `vtest.avi` |
|---|---|---|---|
| A cover | 15 → 59 | 8 → 58 | 42 → 42 |
| A dappled shadow has faded | 60 → 0 | 60 → 0 | 0 → 0 |
| Other cars are parked | 15 → 0 | 23 → 3 | 0 → 0 |
| That, and the whole road has another brightness | 13 → 0 | 28 → 3 | 1 → 1 |
| Cars and a solid shadow have left | 54 → 4 | 60 → 0 | 0 → 0 |
| A new solid shadow | 0 → 0 | 0 → 0 | 5 → 5 |
| That, and other cars are parked | 9 → 18 | 13 → 18 | 4 → 4 |

**Wrong guess.** With the median gain as the reference, a vanished solid shadow still withdrew the road in over half of the scenes: the median lay in the shadow, so its lit rim counted as markings. The tenth percentile lies on lit ground.

**Cost.** The last row is worse, since a bright car that has left looks like a lost marking. A check takes 1.6 ms instead of 1.3. A cover on ground without any marking still looks like a shadow, and on `vtest.avi` three in ten covers are still missed.

**Tests.** `tests/camera/test_plain_asphalt.py`, two of which were expected failures.

## Masks, textured covers and plain road

A model's review listed what the design still missed. `python -m benchmarks.hidden_ground vtest.avi` draws such scenes, and encodes them as H.264 at CRF 20 to 28. "Asphalt" has a grain of 1 to 4 grey levels, and "smooth" has none.

- **Masks** (`masks.py`) are constant, nearly convex areas amid texture, with a sharp border unless they are large. They need no snapshot, so one that is added, moved or narrowed is followed.
- **Covers** (`grain.py`) have changed their colour within seconds, or their level where the image has no detail, and no longer correlate with the snapshot's fine texture. A road user who is detected there ends that.
- **The snapshot's road users** are detected once at the start, and their detail no longer counts as markings.

The table counts the scenes of 30 with withdrawn ground, before and after, on seeds that were not used for tuning. Only the first four rows should be withdrawn. The drawn cars have perfect boxes, and the video's pedestrians have none.

| Change | `vtest.avi` | Marked asphalt | Plain asphalt | Marked smooth | Plain smooth |
|---|---|---|---|---|---|
| Plain cover | 23 → 30 | 14 → 26 | 2 → 20 | 18 → 20 | 1 → 4 |
| Textured cover | 0 → 26 | 0 → 18 | 0 → 13 | 0 → 2 | 0 → 1 |
| Grey mask in the snapshot | 0 → 29 | 0 → 27 | 0 → 27 | 0 → 25 | 0 → 26 |
| New grey mask | 1 → 30 | 5 → 28 | 0 → 26 | 3 → 23 | 0 → 25 |
| No change | 0 → 0 | 0 → 1 | 0 → 0 | 0 → 0 | 0 → 0 |
| Dusk | 0 → 1 | 0 → 0 | 0 → 0 | 0 → 1 | 0 → 0 |
| New shadow | 0 → 0 | 0 → 0 | 0 → 1 | 0 → 1 | 0 → 0 |
| New dapples | 0 → 0 | 0 → 1 | 0 → 0 | 0 → 0 | 0 → 1 |
| Moved dapples | 0 → 1 | 2 → 3 | 4 → 4 | 1 → 3 | 0 → 1 |
| Vanished shadow | 1 → 2 | 1 → 1 | 4 → 4 | 0 → 2 | 0 → 0 |
| New shadow and other cars | 0 → 1 | 9 → 0 | 14 → 1 | 13 → 0 | 11 → 1 |
| Headlights | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |
| Sway | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |

Found covers and masks rose from 67 to 426 of 600, and needless withdrawals fell from 60 to 31 of 1,350. Without the row with other cars, those rose from 13 to 28 of 1,200.
Small black areas were excluded after this run, since a coat in `vtest.avi` passed for a mask. The whole video now withdraws nothing.

What failed, on 10 tuning seeds per background:

| Attempt | Result |
|---|---|
| Lost grain alone | It found 12 of 50 textured covers. It withdrew 35 of 50 moved dapples, which are the snapshot's "grain", and 12 of 50 swaying views. This is why a grey textured cover is still missed. |
| A usual correlation of 0.15 instead of 0.25 | On smooth road, it found 20 of 40 covers instead of 7, but withdrew 23 of 80 solid shadows and lamps instead of 7. The encoder's bands correlate too. |
| Any constant convex area as a mask, with a margin of one cell | 7 of 50 unchanged scenes were withdrawn, for façades and for patches that the encoder had flattened. |
| A snapshot from the same stream as the images | A wrong benchmark: predicted frames inherit the snapshot's noise, which then passes for grain. |

**Still open.** A cover on ground without markings or grain has exactly the pixels of a shadow (`cover_on_smooth_road`). A grey textured cover is missed (`grey_textured_cover`), and so is a textured one that arrives over minutes.
Pixelated masks, white ones, and those under 0.4% of the image are not looked for. No real night, rain or lens cover was available.

**Cost.** A check takes 4.5 ms instead of 1.4, up to four times a second, and the start one more run of the detector.

**Tests.** `tests/camera/test_covers.py`.

## Starts and sway

[A restart forgot a cover](bug-restart-forgets-cover.md), and [a shadow in a swaying view passed for one](bug-swaying-shadow-withdraws-road.md). The table counts the withdrawn scenes of 40, on the tuning seeds. In parentheses, the agent starts after the change.
"Shift" moves the image by up to 2.5 px along each axis, and "sway" rolls it by up to 0.4°. Each variant compares the first image with the snapshot.

| Change | Before | Aligned (chosen) | Aligned to whole pixels | The surroundings must keep their grain | That, and aligned |
|---|---|---|---|---|---|
| Plain cover | 25 (20) | 25 (24) | 25 (23) | 25 (23) | 25 (24) |
| Textured cover | 19 (0) | 20 (11) | 19 (11) | 15 (11) | 18 (11) |
| Textured cover and shift | 21 (0) | 21 (11) | 21 (7) | 5 (1) | 18 (11) |
| New shadow and sway | 4 (0) | 1 (1) | 3 (1) | 3 (3) | 1 (1) |
| New shadow and shift | 15 (0) | 1 (1) | 5 (1) | 0 (0) | 1 (1) |
| The nine other changes without a cover, of 360 | 8 (7) | 8 (8) | 8 (8) | 7 (8) | 7 (8) |

On 16 new seeds per background, a running agent found 109 of 240 covers instead of 107, and a starting one 79 instead of 37. Shadows with sway or shift withdrew 5 of 160 scenes instead of 33.
The nine other changes withdrew 19 of 720 instead of 17, and at a start 12 instead of 10.
The alignment raises a check from about 5.6 ms to between 6 and 9 ms, on a busy machine.

With the grain aligned, we tried again to find grey textured covers, now only where the snapshot has no detail. Neither rule was kept, and `grey_textured_cover` stays open.

| An area also counts as changed if | Covers found, of 120 | Needless withdrawals, of 440 |
|---|---|---|
| Neither | 66 | 10 |
| It has new detail | 72 | 30 |
| It has lost its grain | 67 | 28 |
