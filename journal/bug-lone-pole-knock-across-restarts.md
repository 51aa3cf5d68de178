# A lone pole's knock was wrong or doubtful without an end

**Found by** a tester model, on real processes.

| Trigger | Effect |
|---|---|
| The pole is turned back while all nodes restart. | It kept its correction, and 83% of its positions were wrong in complete results. |
| It is off for 8 s just after the knock, or all nodes restart while it is doubtful. | It stayed doubtful, and every zone called. |

**Cause.** The [review of a knock](single-sensors-and-repairs.md#a-repaired-pole) had no paths. It recorded them only from 5 s after the knock, never while doubtful, and only snapshots held them and the time of the last upload.

**Fix.** A pole that has had no partner for a minute records its paths all the time, in a ring of 128 points. A knock removes those since its jump. Plans carry the review of a knocked pole without partners, so the vote log keeps it, and an outage counts as a silence.

Lone poles in virtual time, with knocks of 6 to 20°, seeds 700 to 719, watched for 60 s. Two knocks were not found by either version, and are left out.

| Case | Before | After |
|---|---|---|
| Off for 8 s, from 4 s after the knock | All 18 stay doubtful | Doubtful for 16 s (median; at most 31) |
| Off for 8 s, from 25 s after it | Doubtful for 18 s (25) | 5 s (23) |
| All replicas restart during that doubt | All stay doubtful | 8 s (13) |
| Repaired while all replicas restart | All stay wrong | Doubtful for 15 s (23), and then right |
| Turned back over 10 s while running | Wrong for 21 s on average, and three stay doubtful | 6 s, and none |
| No outage, or no knock | Never doubtful | The same |

**Wrong guess.** With the old gains, the denser paths confirmed a third pose in 2 of 76 scenes. A sighting off all paths now costs 0.6 instead of 0.3, and a confirmation needs 5 instead of 4. None of those 76 is then confirmed, but they chose the values. The last three rows of the table have the old gains.

**Tests.** Four cases in `tests/fusion/calibration/test_repaired_knocks.py`.

**Cost.** Plan format 6 and peer protocol 6. A plan grows by 1 kB per knocked pole without partners, and a snapshot by as much per pole without partners. Poles with partners record nothing after their first seconds.
A knock in a plan of format 4 or 5 has no paths, so a repair during that one upgrade is still missed.
