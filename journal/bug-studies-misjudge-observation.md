# The studies called a failed leg observed, a narrow street unobserved, and counted copies

A tester model found these on real processes. The tests are in `tests/archive/test_observed_ground.py` and `test_follower.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A dead pole hid one leg. Right turns counted 4 of 8 and rear-end conflicts 0 of 5, at a share of 1. | Vehicles were observed if the central 16 m were. | In an incomplete result, a strip of 5 m along each leg must be observed to 40 m. In a complete one it must be to 15 m, which a passage needs. |
| Streets of 14 m between buildings had a share of 0 and no rate. | That square held the buildings' corners. | Without a fault, it has 8 m, and the pedestrians' strips are 8 m wide. |
| A survey that was a lane off gave 50 vehicles for 30, and first place by 10 false conflicts. | The results rightly called both poles `doubtful` and everything unobserved, but their copies were analysed. | Such results add no passages or conflicts. Their tracks are kept. |
| An archiver that was behind a moved centre counted 0 of 10. | It projected the map around today's centre. | It asks for the centres of each minute. |

A result does not say which of its unobserved ground is a building and which a fault. So the two cases have different areas: one small enough for a narrow street, and one that covers all ground on which conflicts count.
Dropping the rows of all unobserved results was rejected, because a crowd or a truncated pole makes a busy intersection unobserved, and its conflicts are real.

**Cost.** Any fault that adds to the unobserved area makes an intersection unobserved if its sensors do not reach 40 m on every leg, or if it is narrow. Each shard makes one more request per minute.
The minute in which a centre moves has one centre for all its frames, and the nodes know the centres of only the last three changes. Minutes that are already archived stay as they are.
