# A frozen picture behind a running encoder

**Problem.** Only an exact repeat counted as frozen, which took 6 to 27 s, and never came under a clock or at a constant bit rate. [Tolerances](camera-pipeline.md#a-frozen-picture-that-is-still-encoded) had called quiet streets frozen.

## The noise cannot decide

We held one image of `vtest.avi` at 512x384 and 10 Hz, under a clock and with a key frame every 2 s: frozen, or live with Gaussian noise of 0.2 to 2 grey levels. Twelve encoder settings gave these extremes.

| Measure | Frozen | Live | Use |
|---|---|---|---|
| RMS difference of the last images of two groups, x264 at 150 kbit/s | 2.4 to 2.6 | 2.3 to 3.2 | None: the ranges overlap |
| Share of textured 8x8 blocks that equal the previous key frame's, at a constant quantizer | 0.44 to 1 | Up to 0.03 | A sign of a freeze from 0.3 |
| The same at CRF 23 | 0, then 0.63 at the fifth pair | 0 | Slow |
| The same at 150 or 500 kbit/s | Up to 0.05, with one exception | Up to 0.08 | None |
| The same in MJPEG, which predicts no block from its neighbours | 1 | Up to 0.51 | From 0.95 |
| Energy of a group's steps over that of their sum | Up to 1.39 | 1.0 to 19 | A sign of life from 2 |

The earlier attempt counted equal pixels. Blocks separate far better, because intra prediction spreads any noise through the image. The last measure works because an encoder refines a fixed
picture in nearly orthogonal steps, whereas coded noise comes and goes. We did not take its fall as a sign of a freeze: cameras that raise the quantizer of a still scene would show the same.

## The motion can

Road users slow down over several images, and a freeze stops all of them within one. In 21 freezes of real video, the last step had at least 0.62 of the usual motion or followed one that did, and the next had at most 0.07.
A pedestrian who stops in 0.6 s gives 0.66, 0.36 and 0.21. A car that passes behind a wall also vanishes abruptly, but leaves only background in the cells that changed last.

| Change | Effect |
|---|---|
| Halts and repeated blocks, with a fixed threshold for a cell's change | 193 of 204 freezes amid motion; only 23 of 34 at 100 kbit/s, where each coarse key frame looked like motion |
| A threshold that follows the 90th percentile of all cells' changes | All 20 that we repeated at that rate, within 2 s |
| The residual motion of one step below 0.12, instead of the mean of three below 0.2 | The generated stops of a pedestrian and of a car no longer count as halts. The real video had shown no such error. |
| Reading the luma plane, instead of converting to grey | 5.2 ms to 0.8 ms per 1080p image |

On six new crops, 118 of 120 freezes amid motion and 19 of 24 others were found within 20 s. One live image of 5,970 counted as frozen in each encoding; we did not look at it.

## The safe side

The first version of this detector called a stillness frozen only at four times the last hour's longest, so a frozen still street stayed live for one to ten minutes. We then looked for a sign of life that
every encoder passes. H.264 decoders export each macroblock's quantizer, and two key frames with equal quantizers that repeat no block seemed to prove a changing source. Three scenes under a clock,
with 11 key frames after the freeze, each compared with the three before it:

| Encoders | Pairs whose quantizers differ in at most | Least share of repeated blocks, frozen | Live key frames with such a pair and no repeats |
|---|--:|--:|--:|
| Seven at CRF 23 or a limited rate, mostly `veryfast` | 10% of the macroblocks | 0.000 | 19 to 92% |
| The same | None | 0.577 | 0 to 19% |
| `medium` at QP 24 or 34 | None | 0.000 | 83% |

**No threshold is safe.** An encoder that optimizes rate and distortion spreads the clock's change through the whole image, so a frozen picture repeats nothing even at a constant quantizer. The bug was
therefore not limited to constant bit rates. In the other direction, a camera whose filter removes its noise gives the encoder the very input of a frozen one.

The noise test remains the only sound sign of life. Its ratio of 2 needs noise of about 2 grey levels at CRF 23, 1 at 400 kbit/s, 4 with H.265 at 200 kbit/s and 0.3 in MJPEG; at QP 34 or 100 kbit/s, 4 is too little.

A picture now counts as frozen after `still_timeout_s`, 9 s, without motion or noise. The comparison of key frames and the history of stillness are deleted. The price is that a live, still street is unobserved
with most encoders, so its zones place calls and its counts lose observed time. The first motion ends that, so no road user who arrives is missed.

What could give the right answer instead: another pole that sees motion in this camera's field, or sees none. No hardware encoder or physical camera was tried, and the real video has only pedestrians.

`python -m benchmarks.frozen_pictures vtest.avi --first-seed 200 --view-count 6` freezes six new crops 24 times in each encoding. **All 144 freezes were found within 8.9 s,** those amid motion in a median of 1.4 s.
The price shows in the live images that counted as frozen:

| Encoding | The video, with quiet crops | One image held for 20 s, with noise of 0.2 to 2 levels |
|---|--:|--:|
| H.264, CRF 23 | 5.4% | 27% |
| H.264, QP 34 or 100 kbit/s | 11% | 55%, which is all after the timeout |
| H.264, 400 kbit/s, and MJPEG | 0.5% | 0 |
| H.265, 200 kbit/s | 0.7% | 21% |

An agency that prefers an observed empty street can set `still_timeout_s = inf`. Only halts amid motion and exactly repeated images are then found.
