# A distant owner that lost its standby and then failed had no successor

**Found by** a tester model, on real processes with round trips of 30 ms. The owner's packets to the standby were dropped, and 0.3 to 1 s later it failed. Four to seven frames were late, and some were saved as `outage`.

**Cause.** Since [the fix for cut links](bug-cut-link-makes-distant-owner-late.md), a standby that does not hear a working owner gives up its role. Nobody took it over, because the third member did not know of the cut.

**Fix.** Distant members all vote, so the third member sees the cut: a peer is asked, and its votes for that proposer are missing. After two frames, it forwards its decisions to that peer. After five, when the standby gives up, it takes the role.
It does neither among queues, where votes are only late. No message is new.

Runs with late frames, of 12 in virtual time at a budget that binds:

| Version | Cut and failure, 30 ms | The same, 60 ms | One-way cut, 60 ms | Two-way cut, 60 ms |
|---|--:|--:|--:|--:|
| Before | 12 | 8 | 2 | 2 |
| Any missing vote counts, and any vote ends that | 7 | 9 | 6 | 2 |
| By proposer, with the role after two frames | 10 | 9 | 4 | 2 |
| Also forwarding | 0 | 8 | 3 | 2 |
| **Chosen: the role after five frames, and only for that owner** | 0 | 8 | 0 | 1 |
| Also a takeover 20 ms sooner | 0 | 2 | 3 | 1 |

On 24 new seeds at 60 ms, the chosen version had late frames in 11, 0 and 1 runs, against 12, 5 and 2 before. The first of those had half as many late frames.
The earlier takeover had 4, 3 and 1. It was dropped, since a cut alone is the commoner fault. Four real trials of the tester's script had no late frame.

After a later change to the pacing of uploads, 16 more seeds had 0, 5, 0 and 3 such runs. Without the rule, the last three were 7, 0 and 2. So only the gain at 30 ms is certain.

**What went wrong.** In the first version, the standby's own takeovers erased the evidence. With the role after two frames, both members took over at once, and the last member won, which subscribers do not follow.
Without the limit on queues, a saturated group took itself for distant and forwarded too.

**What remains.** At 60 ms, the last member's takeover needs five one-way trips. After a two-way cut, both ends compete for frames. A pause at that distance made one frame late in 3 of 16 runs, with or without this rule.

**Tests.** `test_owner_that_loses_its_standby_and_then_fails_makes_nothing_late` and `test_one_way_cut_among_distant_members_makes_nothing_late`. Two tests with `among_three_distant` are expected to fail.
