# A brief stall of the primary moves an object ID to another road user

Commit 34904fd. Finder: a tester model.

**Promise.** G15 (an ID is stable while tracked, and unique in the sector) and G8 (IDs continue after a failover).

**Trigger.** The primary is cut off for about 0.1 s, so the owner of the frames alternates for half a second.

**Effect.** An ID names a road user, and in the next frame another one 80 to 200 m away.
Cars with scores of 0.77 and 0.999 were absent under their ID for one frame. The three objects whose age was examined were a few frames old; most have low scores.

**Cause.** A replica that has just been seeded lacks the unpublished slots, so its first frame has more births than
`_IDS_PER_INTERSECTION_FRAME` (8) allows: about 200 against 72 with nine intersections and all tokens. The other replica sees only the published IDs,
so it assigns the same IDs again. If the first replica owns a frame within `_MAX_RETAINED_AGE_FRAMES`, `SectorFusion.seed_slots` keeps its
own slot because the ID is published, without comparing the positions, and drops the published object.
This cause was shown on `SectorFusion` alone; it matches the ID offsets of the real runs.

**Fix (a lead).** Retain a slot only if it is near the published object with its ID.

**Reproduction.** `repro.py` (root, `polefuse` on PATH, about 2 min) is probabilistic. `--control` cuts no link.
Two runs had 9 and 2 jumps in 109 and 108 cuts, and the control had none in 1,175 frames. The script cuts off the current owner about once a second,
so different nodes fail in turn, one at a time, and other clusters shared the cores. Earlier forms that cut or paused only node 0 showed nothing in 196 faults.

It was fixed by [separate IDs for each replica](object-ids.md).
