# A camera without programming

**Problem.** A user had to write the video loop, the detector and the projection. The usual projection, of a box's bottom edge, gave up to 29% false
vehicles on a real junction, because cameras on different sides disagree by metres. `docs/connect/cameras.md` has the design and the current figures.

## From a box to a footprint

| Option | Verdict |
|---|---|
| The bottom edge through a homography | On generated boxes, cars are 2.0 m off and buses 4.8 m. For real pedestrians it is as good as the fit: 0.26 m against 0.28 m. |
| The box's centre at half the height, dropping cut boxes | Not built. A dropped box at the border is a missed road user in an area that counts as observed. |
| Fit a body to the four edges, for eight headings | Chosen: 0.3 m and 0.9 m, and 0.5 m and 1.2 m for cut boxes. It needs a pinhole model, so the points also determine the focal length. |

The fit's own covariance held only 89% of the buses within three sigmas, and gave 0.35 m for a box that filled the image. A share of the body's
diagonal for each cut edge corrects both. No real vehicle truth was available to check any of this.

## The detector's scores

DETR at 512 × 384 gave 44 false pedestrians per 100 at a score of 0.5 in the first half of PETS 2009. The guess that they were second boxes was wrong: suppression from an overlap
of 0.4 instead of 0.6, or by containment, removed at most a third. DETR is trained with a weight of 0.1 on "no object", which multiplies its odds by ten. Undoing that gives 6 false
and 9 missed there, instead of 44 and 6. Replayed through one pole's fusion, the results had 7.3 false and 4.8 missed per 100 at 10 Hz, and 9.3 and 7.9 at 3.3 Hz with 0.35 s of latency.

The first score was 87 missed per 100. The control points and the truth's pole are about 1 m and 1.8° apart, so the benchmark aligns them on the first half.

The published 8-bit export was slower than the float one, 593 ms against 427 ms. D-FINE nano and YOLOS-tiny could not be downloaded, so `rt-detr` and `yolo` are tested only with generated models.

## CPU time besides the model

| Step, for 20 boxes from 1440 × 1080 | Before, ms | After, ms | Change |
|---|--:|--:|---|
| Footprints | 6.6 | 1.6 | A kernel instead of NumPy on axes of length 3 and 4 |
| Resizing | 3.6 | about 1.6 | Resize first, then convert to RGB |
| Normalization and decoding | 2.6 | 1.3 | Multiply into the input tensor; no OpenCV threads |
| Image checks | 2.5 | 1.2 | OpenCV's transforms instead of NumPy's, and samples for the checksum |
| Everything, with the encoder | 17.6 | 7.0 | 8.7 when the model runs in between |

## Knocks and frozen images

Phase correlation of edge images in 15 tiles needs no features, and survived a darkened, noisy copy of the real scene with 11 tiles above 0.2. A threshold of 0.12 failed: unrelated tiles reach 0.17,
and three of them sometimes agreed with no shift. The reference is the calibration's snapshot, so a knock while the agent is stopped is found too. No real night images were available.

An image counts as frozen only if it repeats exactly. A tolerance would also find re-encoded freezes sooner, but would make a still street blind.

A test through MediaMTX found three defects.

- A frozen picture that x264 encodes again has 40 to 61 distinct images, of which a slow detector sees a few per key frame. Each one that it had skipped made the camera work
  for another 5 s. Now two new images in a row must end the fault. Over 60 s at four images a second, the share that counts as frozen rose from 0.64 to 0.76 with constant quality,
  and from 0.48 to 0.63 with a constant bit rate. The first report still takes 14 to 22 s. The section below has the attempts to shorten that.
  That rule left a camera that sends each image twice blind for good after one freeze, so copies of a new image within 0.5 s no longer interrupt the sequence.
- A video file with under 1,000 processed images was frozen from its second pass, since all its checksums were known. Its end now clears them.
- FFmpeg probed each connection of a 7 Hz stream for 5 s. `fpsprobesize=0` left 3.1 s, and `analyzeduration` of 0.5 s leaves 1.1 to 1.4 s.

## A frozen picture that is still encoded

[A later entry](frozen-pictures.md) has the design that we use. For these attempts, OpenCV's `vtest.avi` ran for 5 s at 512x384 and 10 Hz, and then one image was held for 35 s (15 s for QP 38, MJPEG, the dark scene and noise of 0.2):
unchanged (frozen), or with Gaussian noise of the stated grey levels (a live, still street). x264 encoded it with a key frame every 2 s. The table has the time until the first report.

| Rule | QP 30 | CRF 23 | 500 kbit/s | Any, with a clock |
|---|---|---|---|---|
| Checksum of every third image (as shipped, with a slow detector) | 6.1 s | 27.1 s | Not found | Not found |
| Checksum of every decoded image | 6.1 s | 23.6 s | Not found | Not found |
| The same, without the top and bottom 40 rows | 6.1 s | 23.6 s | Not found | Not found |

None called a live scene frozen. The guess that skipped images cause the delay was wrong: the rate control keeps changing the quantizer, so the key frames really differ.
Cropping the clock gains nothing, because its changes alter the decoded pixels outside the margins too.

A tolerance would have to separate these shares of identical pixels in consecutive key frames, all with a clock and without the margins:

| Encoder | Frozen | Live, noise 0.2 | Live, noise 0.3 | Live, noise 1 | Live, noise 1, mostly clipped to black |
|---|---|---|---|---|---|
| CRF 23 | 0.40, rising to 0.93 at the fifth pair | 0.37 to 0.59 | 0.34 to 0.38 | 0.22 | 0.65 |
| QP 38 | 0.68 to 0.99 | 0.28 to 0.36 | 0.21 to 0.25 | 0.18 to 0.21 | 0.49 to 0.59 |
| 500 kbit/s | 0.23 to 0.48 | | 0.29 to 0.31 | 0.22 | |
| MJPEG | 1.00 | 0.93 to 0.94 | 0.82 | 0.52 to 0.54 | 0.70 |

No single threshold does. At a constant bit rate, the mean difference of 16x16 blocks does not either: 0.17 to 0.19 grey levels when frozen, and 0.19 with noise of 0.3.
A threshold of 0.9 for H.264 alone would find the CRF case after about 11 s, with or without a clock. It was not built: cameras reduce noise before they encode, no recording of one was available, and a
wrong threshold makes a working camera blind on every quiet street. That rule needs such recordings first. Evidence from outside the image, such as another sensor that sees motion in the camera's field, was not tried.

## Time

MediaMTX sent its first RTCP sender report up to 10 s after the connection, so arrival times are always needed too. The earliest arrival relative to the presentation times removes jitter and backlog.
A camera's clock is accepted only if it fits that estimate, since cameras often run without NTP.

## Measurements at 8e5d2e8b or earlier, from the manual

### Measurements

`python benchmarks/camera.py cameras.toml FIT TEST --stride 4` runs DETR ResNet-50 at 512 × 384 on `vtest.avi` of Debian's `opencv-doc`. That is view 1 of
PETS 2009 S2.L1 (Ferryman and Shahrokni, University of Reading), with truth by Anton Milan. Eight control points fit with an error of 0.07 m.
The first half aligns their survey with the truth's, and the second is scored, image by image, at a score of 0.5 and within 1 m.

| Projection | Missed per 100 pedestrians | False per 100 | Error |
|---|--:|--:|--:|
| Footprint | 7.0 | 2.2 | 0.28 m |
| The middle of a box's bottom edge | 7.4 | 2.6 | 0.26 m |

At 384 × 288, through RTSP and a cluster on three busy cores, one minute of results had 6 missed and 18 false pedestrians per 100,
after a shift onto the truth's survey. The detector managed four images a second, and 13% of the frames were abstains.

The truth has no vehicles. For the generated boxes of `tests/camera/test_footprints.py`, the mean error is 0.3 m for cars and 0.9 m for buses, against 2.0 m
and 4.8 m by the bottom edge. If the border cuts them, it is 0.5 m and 1.2 m.

On one core of a busy Xeon, the model took 459 ms per image. Everything else after decoding took 8.7 ms on average, from images enlarged to 1440 × 1080.

`python -m benchmarks.frozen_pictures vtest.avi --first-seed 100 --view-count 6` encodes crops of that video in six ways, under a clock, and freezes them for 20 s at random times.
It found 118 of 120 freezes amid motion, in a median of 1.4 s, and 19 of 24 others. Of 35,820 live images, 6 counted as frozen. This takes 0.8 ms per 1080p image.

`pytest tests/camera` covers the rest with generated images, tiny generated models and MediaMTX. **No physical camera was tried.**
