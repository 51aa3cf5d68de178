# The studies called a failed leg observed, a narrow street unobserved, and counted copies

A tester model found these on real processes. The tests are in `tests/archive/test_observed_ground.py` and `test_follower.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A dead pole hid one leg. Right turns counted 4 of 8 and rear-end conflicts 0 of 5, at a share of 1. | Vehicles were observed if the central 16 m were. | In an incomplete result, a strip of 30 m along each leg must be observed to 40 m. In a complete one, 5 m must be to 15 m, which a passage needs. |
| Streets of 14 m between buildings had a share of 0 and no rate. | That square held the buildings' corners. | Without a fault, it has 8 m, and the pedestrians' strips are 8 m wide. |
| A survey that was a lane off gave 50 vehicles for 30, and first place by 10 false conflicts. | The results rightly called both poles `doubtful` and everything unobserved, but their copies were analysed. | Such results add no passages or conflicts. Their tracks are kept. |
| An archiver that was behind a moved centre counted 0 of 10. | It projected the map around today's centre. | It asks for the centres of each minute. |

A result does not say which of its unobserved ground is a building and which a fault. So the two cases have different areas: one small enough for a narrow street, and one that covers all ground on which conflicts count.
Dropping the rows of all unobserved results was rejected, because a crowd or a truncated pole makes a busy intersection unobserved, and its conflicts are real.

**The first fix was wrong in both directions,** as a second tester showed. Its strip of 5 m missed a hidden outer lane, so right turns still read 0 at a share of 1. And a dead pole that hid nothing gave a share of 0,
because results were incomplete whenever a pole was impaired and anything was unobserved. The strip is now 30 m wide. If all poles have declared their fields, the server also computes the area without the fault, and an equal one is complete.

**Buildings in that strip** still made the studies unobserved, if the dead pole alone saw any ground at all, such as a yard. The archive now keeps the cells that the last complete result of every 20 s has left unobserved, and a fault is not blamed for those.

| Option | Why not, or why |
|---|---|
| The result marks what a fault has added | It needs a new format of results, and work on the frame path. |
| The archiver remembers the last complete result | A fault outlasts the archiver and the saved results. And a restarted agent observes nothing until its declaration has arrived, so its next crash would hide a lane unnoticed. |
| **A file per shard, of the ground that no complete result has observed** | Chosen, as archive format 4. Its rows have their minutes, so a repeated minute gives the same bytes. A damaged file or a moved centre only makes a fault unobserved, as before. |

On real processes, with streets of 20 m and a restart of the archiver during the fault, the share stayed 1 when the dead pole alone saw a yard, and fell to 0 when it alone saw an outer lane.

**Still open** (`fault_beside_buildings`) with learned coverage, whose unobserved area also holds each lane that has had no traffic yet. Excusing that would bring back the zero right turns at a share of 1.

**Cost.** Each shard makes one more request per minute, and reads one more file.
The minute in which a centre moves has one centre for all its frames, and the nodes know the centres of only the last three changes. Minutes that are already archived stay as they are.
