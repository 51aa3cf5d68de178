# A primary that cannot receive makes frames late beside a distant member

A tester model found it after the rule of [two proofs](two-proofs.md). With round trips of 4, 60 and 60 ms, a primary that receives nothing from its peers made two or three frames 257 to 290 ms late, in 19 of 19 faults. 01a55688 was on time. It has several causes.

**Fixed: the close of a handover.** A member that names another owner computes that frame's close. It took the round trip between its two peers for that between the standby and the third member, which holds only if it is the owner itself.
A distant member thus allowed 93 ms instead of 65. In virtual time, 16 and 24 late outcomes became 0, and the slowest took 232 ms. The test is `test_handover_from_a_distant_primary_to_one_that_cannot_receive_is_on_time`.

**The standby changes.** The primary misses the near standby's relays, and makes the distant member the standby. That one takes over at about 235 ms, and subscribers follow the near member, which learns it 30 ms later.

| Attempt, on real processes | Late faults |
|---|---|
| Count the extra trip if the standby is silent too | 4 of 4 |
| Always count the extra trip for the last member | 3 of 3, and 5 ms earlier. The takeover cannot start much sooner. |
| Exclude no standby for four frames while no peer has been heard for 100 ms | 2 of 4. We did not find why the standby still changed. |

None was kept. A log of each late frame's messages in virtual time then showed four causes, which are all fixed.

| Cause | Fix |
|---|---|
| The deaf primary lacked the standby's relays for two frames, and excluded it. | A peer is excluded only once the first of those frames is decided here. A deaf owner never learns it, so this needs no timeout. |
| A standby computed the owner's last close with the round trip between its two peers, not with its own to the third member. It then waited 49 ms too long for a notice of postponement. | It uses its own. This also caused the late frames of a *paused* primary whose standby is the last member (K58). |
| The deaf primary took the third member for dead, and allowed one trip too few. | It allows for that trip if the standby is silent too. |
| For 0.5 s after a member's return, the heartbeats lacked its links, so the circuit was a third too short. The standby then preempted a healthy owner: 317 ms. | A missing link counts as the longest known one. |

| Fault, on the 12 seeds that showed the causes | Round trips, ms | Late frames before | Slowest, ms | Late now | Slowest, ms |
|---|---|--:|--:|--:|--:|
| The primary is deaf | 4, 60, 60 | 17 | 286 | 0 | 238 |
| The same, twice | 4, 60, 60 | 33 | 287 | 0 | 230 |
| The primary is deaf | 60 | 9 | 261 | 0 | 249 |
| It is paused after the second member was | 4, 60, 60 | 8 | 286 | 0 | 231 |
| The same | 60 | 1 | 317 | 0 | 249 |

On 12 new seeds, six such cases had one late frame together, of 257 ms, which is a known issue. The tester's script had none in eight faults on real processes, and the slowest took 237 ms.
The tests are `test_primary_that_cannot_receive_beside_a_distant_member_is_on_time` and `test_pause_of_the_primary_is_on_time_with_the_last_member_as_standby`.
A standby whose radio has failed is now excluded one frame later if commits take over 100 ms.
