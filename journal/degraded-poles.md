# Finding frozen and misaligned poles

## Problem

A frozen pole keeps reporting objects that have left. A pole turned by 5° places an object 2.6 m
off at 30 m, so its tokens start second slots. Either must cost at most 1 point more than cutting
the pole.

## Frozen poles

The obvious test is disagreement with the other poles. It was rejected on paper. With a quarter of
the poles frozen, a quarter of the intersections have two or more frozen poles. Those froze on the
same scene and agree with each other, so a vote can exclude the healthy ones. At tight budgets the
planner also asks only one pole for most objects, which leaves little to compare.

Each pole is therefore compared with its own past. One cumulative test counts tokens that repeat
exactly, weighted by how unlikely that is at the token's rate. A real frozen camera might still
produce slightly different tokens, so a second test counts tokens that report a radial speed without
changing their range. The second test needs a moving object in the frozen view.

One bug was found by reading: a replica that fused a frame, lost it to another replica and was
seeded backwards would see the same tokens twice. Frames already seen are now skipped.

## Misaligned poles

Least squares on associated tokens cannot find a large rotation, because the tokens that would show
it are the ones that fail to associate. Camera tokens instead vote, in 1° bins, for the rotations
that would put them on an object which another pole sees. A healthy pole stops voting after two
agreeing tokens a frame, so the check costs about 0.06 ms per sector-frame. Since the vote also
yields the angle, the pole is corrected and kept, which is better than weighting it down.

Least squares then refines each pole's rotation and offset. On healthy poles, before the networks
existed, that raised AP at 0.5 m from 94.3 to 94.9 and mAP by 0.1.

## Detection times

One sector, seed 1,900,000, 24 of 100 poles degraded for 12 s, 10% of uploads lost. The state was
sampled at growing intervals, so the times are upper bounds.

| Uploads | All frozen poles found | All misaligned poles found | Healthy poles reported |
|---|---|---|---|
| Every frame, `compact`, 8 bytes | 0.2 s | 1.1 s | 0 |
| Every frame, `dense`, 96 bytes | 0.4 s | 1.1 s | 0 |
| Every third frame, `compact`, 3 bytes | 1.1 s | 23 of 24 in 4.1 s | 0 |

Every report cleared within 7 s of the repair. In ten minutes of default traffic no healthy pole was
excluded or reported. With only two objects per intersection, that happened in 16 of 96,000
pole-frames.

One failure remains. After all four poles of an intersection had sent random bytes for 30 s, one of
the fitted networks left them "corrected" by 6° to 9°. With a single real object in view they then
agreed in two pairs, and the object was published twice. All four were reported as misaligned.

The cost in accuracy is in `docs/design/fusion.md`.

## Fewer dense tokens slowed the repetition test

The final measurement showed frozen poles costing 1.7 points more than cut ones with `dense` (worst
of five seeds: 2.2), up from 0.6. The planner now sent a third fewer tokens, and an exact repeat at a
coarse rate counted for little, because a live token may repeat by chance. That holds for a code of
3 bytes, but not for one of 80. Without the discount for dense codes, the cost is 0.7 (worst: 0.9).
