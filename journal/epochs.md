# Changing members while earlier frames may be undecided

**Problem.** Members and budget must change from an agreed frame. The textbook method decides the
change in frame `f` and applies it from `f + k`; a proposer must then know every frame up to `k`
back. We cannot require that: with one node dead and another restarted, some frames stay undecided
until the third returns, and service must go on past them ([recovery.md](recovery.md)).

## Options

| Option | Outcome |
|---|---|
| Wait for all earlier frames | A dead node and a restart stop the sector |
| An acceptor refuses a change if it has voted beyond its start | A change accepted by one node can be neither completed nor dropped |
| Each member announces when it stops trusting the leaver | One crash in mid-change leaves no quorum |
| Seals from two members, then the change as an ordinary value | Built first; unsafe, see below |
| **Seals from all three** | Chosen |

A seal is a promise not to vote in the possible new epoch until frame `f` is decided, either way.
The register then needs no special case: any value may be adopted by any takeover.

## Why two seals were not enough

Two seals intersect every quorum, but the intersection can be the lost disk. The member that forgot
and the member that never knew then carry on in the old epoch.

1. The first guard let a replica resume with one peer only if both were in its site file's members.
   That kept outcomes unique. Once schedules aimed at this case, 35 of 5,000 showed two
   configurations for one frame, and so two budgets.
2. The second guard refused to resume with one peer while any change was pending. All schedules
   passed. It assumed that the site file does not roll back with the disk, but a node keeps pushed
   revisions in its data directory.
3. With three seals, any single peer is a witness. That removed both guards and three other
   conditions. The simulator now rolls the site file back with the disk.

The cost: while a member is down, even a budget change waits. We considered two seals for changes
that keep the members, and rejected it, because a forgotten budget cut is an overrun.

An outage is when an operator may need a cut most. It turned out to need no agreement: an owner
plans with the lower of the epoch's budget and its site file's. An unknown window then counts at the
lower share, but the frame stays within the epoch's budget, and the epoch later makes the cut binding
for a replica that has lost its site file. With a member down, the cut applies after 9 frames instead of never.

## Dead members

A destroyed node would block seals and all-three rounds for ever. An empty disk would vote yes with
no values, so the proposer counts that vote itself. We first did so for any member that had been
removed and silent for 10 s. A drained node behind a partition meets that description and still has
its data, so the operator now has to declare the node destroyed.

## Slow members

An owner learns that it owns a frame three frames ahead, so all three seals had to arrive within
about 300 ms. Every retry had the same limit. With 600 ms added to each write of one member's disk,
no change took effect until the fault ended a minute later, not even the removal of that member.

A late seal now moves the next attempt to a frame that is later by as much, up to 4 s. The first
attempt keeps the short lead, because a sealed member cannot lower a restarted peer's fence. Holding
the proposal back until the seals arrive was rejected, since it would make a result late. Two owners
can now ask for the same frame, so a seal and its reply are valid for one list of members only.

We found this while looking for the cause of one change that stalled on a busy machine. That stall
was not reproduced, and it may have had another cause.

## Result

`test_all_members_are_replaced_in_turn_without_a_blank_frame` makes three successive replacements
with no takeover and no late frame. Three in ten single-fault schedules include a change, and meet
the same deadline as the others.
