# One wrong sensor of a pole, and the end of a knock

## A turned sensor

**Problem.** Calibration has one pose per pole, and a token does not name its sensor. A pose per sensor needs a new token format, so this round only finds and excludes such a pole.

The scenes have 2 to 4 poles and about one vehicle per approach in 9 s. One of two sensors turns by 8°, −5° or 25° at 25 s: either half of the view, or a radar or camera that share it. There are 18, on seeds that were used for tuning.

| Version; each adds to the previous one | Result |
|---|---|
| A cumulative sum per octant and angle, with a threshold of 12 | In the 12 scenes that ran, found after 9 to over 45 s. Some poles were readmitted while still wrong. |
| Sums in 16 wedges that add up, a threshold of 9, and an alert group while they rise | Found after 1 to 39 s. Four were still readmitted. The guess was that matches eroded the sums. |
| A trace showed that a passing proposal for the whole pole had reset them. They now survive it. Votes need two different slots, and the threshold is 8. | Two were readmitted, one for under 1 s. But two shared views took over 45 s, since fusion joins near copies and those counted against. |
| Joined pairs abstain (chosen) | 17 are found after 1 to 38 s, and then have no false object. 14 are readmitted within 16 to 38 s of a repair, and three not within 50 s. |

The two slots are a precaution, not a measured gain: two points of one long vehicle also keep an offset. In 36 healthy random scenes, the evidence never passed 2, against the threshold of 8.

**Open.** In the 18th scene, least squares divides 5° into 1.7° for the pole and leaves 6% false objects. A proposal comes and goes.

### Small turns

Fusion joins the copies of a moving vehicle that are 2 m apart, so those pairs abstained, while the same vehicles were doubled once they stood. A joined pair now votes for a turn if it is over 1.3 m apart across the direction of travel, which two points of one body are not.

| Three poles; one half of a view turns at 25 s | False objects from 70 to 90 s: mean, worst, and scenes over 1% |
|---|---|
| Tuning: −5°, 4° and −3°, seeds 1 to 6 | 2.4%, 13%, 5 of 18 → 0.9%, 11%, 2 of 18 |
| New: ±4° and ±5°, seeds 30 to 35 | 1.6%, 10%, 11 of 24 → 0.2%, 1.6%, 2 of 24 |

Six healthy scenes have no false or missed object either way. `with_one_sensor` still fails. In its scene, the turn is first corrected as a knock of the whole pole, and later becomes a proposal that comes and goes.

**A pole without partners** has nobody to vote. In layout 5047, its camera's turn of 9.6° was corrected as a knock, and a tenth of the road users, all its radar's, were misplaced in complete results. That is open, as `half_of_a_lone_pole`, and no fix was tried.
The review's paths could show it, with one sum per wedge of bearings.

## A late sensor

The same sums have 16 more bins, for lags of up to 0.75 s. Longer ones would resemble a following vehicle. In these 12 scenes, one sensor becomes 0.3 or 0.6 s late at 25 s.

| Version | False objects from 70 to 90 s |
|---|---|
| No lags | Six scenes have 0.7 to 14.6%. |
| A vote needs its whole tolerance of 1 m inside the bins. | The worst fell to 0, and another rose to 4.5%. It was nearly dropped, but a trace showed no votes while queues left, because slow vehicles failed that rule. |
| Votes are clipped to the bins (chosen). | One has 3.6%, and is excluded by 90 s. The others have at most 0.3%. |
| Joined pairs vote too. | All have at most 0.3%. Rejected, since a detector that reports the rear of vehicles would look late. |

## A repaired pole

| Option | Verdict |
|---|---|
| A new boot or a gap removes the knock | Rejected. Any power cut would misplace all objects. |
| It makes the pole doubtful until an operator acts | Rejected alone. It gives up a lone pole's whole intersection after each outage, and misses a slow repair. |
| Also test both poses against the paths of earlier traffic | Chosen. Paths are recorded only while a pole is knocked, so healthy poles pay nothing. |

| Lone pole, knocked by 15° or −6°, three seeds | Outcome |
|---|---|
| Repaired while off for 10 s | Doubtful at once, and right 4 to 18 s later |
| Off for 10 s without a repair | Confirmed after 1 to 12 s |
| Turned back over 10 s while running | Doubtful after 0 to 22 s, and right after 2 to 31 s. Until then it is wrong without a flag. |
| Turned further while off | Doubtful for all 73 s that were run |

Snapshots carry the paths and the sums. Plans keep their fault records, in which a doubt about a pole without partners stands for a doubt about its knock.
After a restart of all replicas, a turned sensor must be found again, and a knock that was already in doubt stays so.
