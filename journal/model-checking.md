# Model checking the register

## Problem

The register is Paxos, but its recovery is not: fences, weighted quorums, the one-peer resume, seals and implicit votes were argued on paper only. Their failures need a lost disk, a partition and a particular message order at once, which random schedules rarely produce. The models in `spec/` were written from the code rather than from the design, so that writing them was also a review.

## Bugs found

All four came from reading the code in order to model it, by asking of each docstring what it assumes. They were fixed before the epoch model first ran. Spin then reproduced the mechanism of each with the fix removed (`python -m spec --trace NAME`), and found no violation with the fixes in place. Spin found no bug that the reading had missed.

1. **Two groups decide the same frames (P2, one lost disk).** An epoch needed two seals. A replica that had forgotten its seal was to be stopped by its target configuration, which was assumed to survive the loss of the disk. The server keeps the pushed configuration in the data directory, so it does not. Trace: C is partitioned; A and B decide the members A, B, D; A loses its disk and its target, and resumes with C in the old epoch; A + C and B + D both decide every frame. Fix: all three members seal, so any single peer reveals the change. That removed four other conditions from the code. Its cost is that no change, even of a budget, completes while a member is down and not declared destroyed. Check: `without_unanimous_seal`.
2. **A drain overwrites a result (P2, one lost disk).** A removed member that was silent for 10 s got an implicit fenced vote, as the group's one lost disk. It may be only partitioned. Trace: A and C decide a frame; C is drained and partitioned; A loses its disk; A, B and the implicit C fill the frame with an outage. Fix: no timer; the operator declares a node destroyed. Check: `without_implicit_vote_if_destroyed`.
3. **Overrun after a budget cut (P4, no lost disk).** Seals and revisions guarded the frames of the new epoch, but the plans for its first three frames are in the registers of the old one. Trace: a replica that missed the change takes over one of those, plans with the old budget, and everybody sends the grants. Two fixes are needed. Gating on the planned frame ensures that whoever learns the plan knows its epoch. A stale value can still be adopted from one acceptor, so the value also carries its revision, and a stale plan is dropped. Checks: `without_gate_on_planned_frame`, `without_plan_revision`.
4. **Early retirement (P3).** Heartbeats reported frames as stored before their manifest was durable, and a restart finds history only through the manifest. A member could retire while it held one of only two durable copies. Fix: retirement uses the durable manifest. Check: `without_durable_manifest`.

## What Spin corrected

These were wrong guesses about the fault assumption, "one disk loses data at a time", and not bugs in the code.

- **A fence does not cover every forgotten vote.** The first model counted a disk as repaired once it held all frames below its fence. Counterexample, 10 lines: C votes and loses its disk; B reports to C and only then votes; the owner A decides without its own vote and restarts; A reports nothing, and C is unfenced on a decided frame. P2 survives only because A's own fence, from B's later report, covers the frame. A disk is therefore repaired when it has stored all frames that it had seen, whatever its fence.
- **The round timeout is a safeguard.** On paper it looked redundant, so the model left it out. Spin decided two values in 18 lines: ballot 0 collects a fenced vote from C after C's loss, and one from B after B's later loss. Requiring two losses to be one round timeout apart was still too weak, because the round can start after the first loss. The timeout has to pass after the repair.
- **The incarnation in a ballot looked redundant** with two ballots: 60,949 states and no violation. The conflict needs a third ballot, which finds two values at the same ballot and adopts the wrong one. A clean result at small bounds is no reason to delete a safeguard.

All 42 modelled safeguards turned out to be necessary.

## Getting the searches to finish

The machine was shared and loaded, so only the state counts are comparable.

| Version | Bounds | States |
|---|---|---|
| Separate steps for deciding, lowering a fence, caching and repair; every reply may be lost | 1 frame, 2 ballots, unlimited faults | stopped at 2.0 million |
| Those steps taken as early as possible, which only adds quorums | the same | stopped at 3.1 million by the round timeout counterexample |
| An `Accepted` is never lost, since a decision that nobody learns is equivalent; losses bounded | 1 frame, 2 ballots, 1 loss, no history | 346,946, complete |
| Restarts bounded, B and C symmetric | 1 frame, 3 ballots, 1 loss, 0 or 1 restart | 1.3 or 7.6 million, complete |
| Epoch model with seals and a fence on D for every kind of frame | an old frame, 1 restart | incomplete at 38 million, under a limit of 8 GB |
| The same | a plan frame, 1 restart | 20.3 million |
| No seals for an old frame, which they do not gate; no fence where it has no effect | an old frame, unlimited restarts | 18.3 million |
| The same | a plan frame, 1 restart | 6.3 million |

Channels were not tried. A request that stays deliverable for ever covers loss, duplication and reordering without any state for the network. One combined model was not tried either: the parts already reach tens of millions of states.

Depth-first counterexamples were several hundred steps long and unreadable. Breadth-first search gives about 20 lines, but Spin refuses it for models with `hidden` variables, so every step resets its temporaries instead.

## Two mistakes in the checks

- The first epoch model never made its frame votable, and passed in 0.4 and 0.9 million states without casting one vote. Rereading the model caught it; the `reach_` checks now would.
- At first a removal passed on any violation. Nearly all register removals then tripped the two-copy invariant, which is weaker evidence than two differing results. Each removal now names its property, and the search continues past the others.

## Adding founding, commits and damaged frames

Three rules had entered the code after the models. Writing down why "the first decision takes all three votes" is enough showed that it is not.

**Two groups decide the same frames (P2, no lost disk).** C founds A, B, C and is cut off before A or B learns of it. The operator replaces C with D. D founds A, B, D and is cut off too. C returns, and A, B and C decide frames. Then A + C are partitioned from B + D; B adopts D's higher revision, and both pairs decide. It needs two faults within windows of 100 ms, so 100,000 random schedules had missed it. A scripted schedule (`tests/replication/test_founding.py`) reproduced it on the first try.

| Fix considered | Outcome |
|---|---|
| An empty replica refuses revisions below its own site file | On paper: a replica that has founded the old revision blocks the new one for ever |
| Replicas without a decision found again | On paper: both revisions can get a first decision, and one lost disk revives the old group |
| A replica that has voted yields only to an epoch with a decision | Necessary, but Spin still finds two deciding groups: through a replica that has a fence and no vote, and through one that learns the other group's value |
| Also pin on a fence, and learn the first value only from the same epochs (kept) | No violation in 4.9 million states |

Pinning can deadlock if A and B vote in different revisions. The first round therefore waits until all three members report the same epoch, and a replica returns to a lower revision only for a pinned member of its own group.

**The damaged-frame rule gives less than we had assumed.** With any number of corrupt records and no other loss, `one_result` holds. With a corrupt record and a lost disk together, the only remaining vote may be for a value that lost, and the round adopts it. That is outside the fault assumption, so the model checks only `no_new_result` there.

The rule also hid the counterexample for `corrupt_frame_fence` at two ballots (764,178 states, no violation). As with the incarnation, the safeguard is still needed: its counterexample now runs with three ballots and any number of corrupt records.
