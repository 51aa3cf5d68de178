# A cut link between a distant owner and its standby makes frames late

**Found by** a tester model, on real processes with round trips of 60 ms. Two to four frames took 323 to 358 ms, about 1.5 s into the cut, although both still reached the third member.

We then played 14 kinds of single fault in virtual time: four sets of round trips, with and without radio spikes, two seeds each, at a budget that binds. Cuts in one direction were worse, with up to 13 late frames.

| Cause | Fix |
|---|---|
| After 1 s, both ends dropped the link from their round trips. The owner planned later closes, and the standby earlier takeovers. | A replica keeps a member's last round trip while a peer still reaches that member. It adopts a returning member's at the first heartbeat. |
| The standby took the owner for failed, and its Prepares preempted the owner at the third member. | If the owner has decided a frame long after its last message to the standby, the standby waits like any other member. |
| An owner that misses a relay waits 15 ms longer, and so loses the race. It retried at once, and preempted a takeover that would have been on time. | An owner that has not heard the standby since its relay was due lets that round finish. |

Of 112 combinations, 32 had late frames before this fix and [the one for faulty standbys](bug-faulty-standby-preempts-distant-owner.md), and 2 after them.

**Wrong guess.** At first, the standby stood back from any owner that had been silent for 500 ms. But an owner without uploads can name a paused member, and six frames then took up to 670 ms. So the owner must have named itself.

**A side effect.** The changed timing made `test_pause_of_a_distant_primary_soon_after_a_return_is_on_time` fail at 255 ms. At 60 ms, frames close so early that a healthy standby's relays are often empty,
so it is excluded, and the last member becomes the standby. No close is early enough for that one. It now gives up its margin of half a frame's work, which starts its takeover 6 ms sooner.
We first kept such a standby as a receiver instead. Accuracy at 60 ms and 0.05 Mbit/s then fell from about 70 to 55, probably because frames close much later once all other receivers are excluded.

**Rejected on paper.** An owner could stop waiting for a late relay at once. On busy workers, that would often lose half of a frame's uploads.

**What remains.** Both remaining runs have radio spikes a quarter of the time, and one late frame. In each, the distant last member had become the owner, and a member could not receive.
One frame took 251 ms, for the three trips of that owner's commit. The other took 257 ms, because the deaf owner's request for a later batch postponed the standby.

On new seeds, 3 of 112 runs had two or three frames of up to 293 ms. All were cuts at 60 ms between all members, where 8 runs had a cut. Of 36 more such cuts, 2 had late frames. The cut-off member learns plans and decisions only by asking the third,
so a takeover or a change of owner starts late. The third member [now forwards them](bug-owner-fails-behind-a-cut-link.md). `test_cut_link_among_three_distant_members_makes_nothing_late` is expected to fail.

**Cost.** While only that link is cut, a failure of the owner is a second fault, and its frames are late. No format changed.

**Tests.** `test_cut_link_between_owner_and_standby_makes_nothing_late`.
