# A primary that cannot receive makes frames late beside a distant member

A tester model found it after the rule of [two proofs](two-proofs.md). With round trips of 4, 60 and 60 ms, a primary that receives nothing from its peers made two or three frames 257 to 290 ms late, in 19 of 19 faults. 01a55688 was on time. It has two causes.

**Fixed: the close of a handover.** A member that names another owner computes that frame's close. It took the round trip between its two peers for that between the standby and the third member, which holds only if it is the owner itself.
A distant member thus allowed 93 ms instead of 65. In virtual time, 16 and 24 late outcomes became 0, and the slowest took 232 ms. The test is `test_handover_from_a_distant_primary_to_one_that_cannot_receive_is_on_time`.

**Open: the standby changes.** The primary misses the near standby's relays, and makes the distant member the standby. That one takes over at about 235 ms, and subscribers follow the near member, which learns it 30 ms later. The tester's script still shows this.

| Attempt, on real processes | Late faults |
|---|---|
| Count the extra trip if the standby is silent too | 4 of 4 |
| Always count the extra trip for the last member | 3 of 3, and 5 ms earlier. The takeover cannot start much sooner. |
| Exclude no standby for four frames while no peer has been heard for 100 ms | 2 of 4. We did not find why the standby still changed. |

None was kept. The third is the promising one.
