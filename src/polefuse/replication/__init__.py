"""The per-frame write-once register, its membership and its recovery.

Each sector has three replicas, and each frame of a sector has one write-once register:
single-decree Paxos over those replicas. The register of frame `f` holds the outcome of `f`, and the
plan and the owner of `f + 3`. Results and grants are sent only from a decided value, and no replica
learns a value before two members have fsynced a proof of it. There is no election and no lease.

`Replica` is a state machine without I/O, and `Storage` executes its disk requests. `Acceptor`,
`Proposer` and `CommitReceiver` keep a frame to one value, whenever they are asked. `FrameTiming`
and `TakeoverScheduler` decide when to ask them. polefuse.storage describes the files. A sector's
three replicas are its members, and together they are its group.

Assumptions
-----------

- At most one disk of a group has lost data at a time. A disk counts as lost until it, or its
  replacement, has stored every past frame again and 2 s have passed. A corrupt record counts until
  it has been found and repaired. A former member that rejoins with an emptied directory counts too.
  Beyond that, the rules for several lost disks withhold the frames in doubt.
- When a replica that lost data without noticing it restarts with only one peer, one of those two
  clocks is no more than 1 s behind the clock that the group used before. A peer that has kept
  running in the group ensures this, whatever its wall clock does.
- When several replicas that lost data without noticing it restart, the group's clock is not behind
  the time at which they stopped.
- A node that was declared destroyed never runs again.
- `fdatasync` and `O_DSYNC` writes are durable. A write that a power failure interrupts damages only
  the aligned blocks of 4 KiB that it touches.
- Nodes run unmodified code, and none resumes from a snapshot of its memory.
- For the deadline, two wall clocks agree within 20 ms.

Why a frame has one value
-------------------------

Paxos needs two things: that a ballot proposes only one value, and that any two quorums share a
replica that remembers its votes. Given both, phase 1 of a later ballot finds every value that an
earlier one may have decided, and must propose the one with the highest ballot. Results, grants and
reads come only from decided values, so they cannot differ either. Timing plays no part: any round
is safe at any time. The rest of this argument shows that the two conditions survive each event.

A ballot has one value because it contains its proposer's incarnation, which is random, so even a
replica with a rolled-back disk repeats no ballot. The ballot that skips phase 1 belongs to the one
incarnation that an earlier decided value names, and that incarnation uses it once. A replica learns
a value from votes only if it holds the proposal of the same ballot.

A crash forgets nothing, because a vote is synced before it is sent. It stays in the vote log until
its frame is in the history files, and from then on the replica answers with the decision and casts
no further vote. An expired frame counts as decided, and the expiry is durable before any file is
deleted.

A lost disk does forget, and a replica cannot always tell, so every start sets a fence above all
frames on which it may have voted. A forgotten vote matters only if another member proposed or voted
on that frame, so reports that both peers made after the start give the bound. With one peer the
clock gives it, because nobody votes more than one frame ahead. Up to its fence, a replica's vote
counts only together with both others. Such a quorum contains the second voter of any earlier
decision, whose disk is intact by assumption. A corrupt record raises the fence in the same way. Its
frame is known to be decided, so the replica votes on it only in its own rounds, which never propose
a new value.

Several disks may forget unnoticed. The fence covers a restarted process, so a quorum is two
witnesses or all three members. Two witnesses meet every earlier quorum in a member that remembers,
and any other round proposes only a proven value or a loss. Two witnesses that accept one ballot,
even only in memory, make every later round with two witnesses adopt its value. A late `Accept`
cannot reach an acceptor that has forgotten a higher promise, because it names the processes that
promised.

Votes can outlive their round, because other replicas count them too. Such a replica counts only
unfenced votes, and none of a node from whose later incarnation it has heard: its own report may
have lowered that incarnation's fence. A takeover shares its votes only if the proposer's own
promise is on disk, so that its reports still cover the frame after a restart.

A destroyed member is a lost disk that stays away, which would block every quorum of three. Its
successors, the new members of all later epochs, therefore cast its fenced vote together. Once a
successor has copied a frame, another disk may be lost, and that copy may be the last. That
successor then refuses the vote, as any replica that knows the decision does. With two destroyed
members, they cast both votes. The frames from before the survivor's process learned of the first
destruction are then uncertain.

A change of members could create two quorums with no replica in common. Every surviving member seals
before an epoch is proposed, so even after one lost disk, each quorum of the old members contains
one that knows the new epoch or votes only in a joint round. Proposer and acceptor must agree on a
frame's epoch. A replica learns a value only together with its sender's epochs, and only unsealed
peers with the same epochs lower its fence below the clock bound. Seal and revision extend to the
frames that a value and its owner plan, and a pause separates the epochs, so all plans for a frame
use one budget. Retired members may return with empty disks, so an old frame is filled only if two
members of every later epoch lack it too.

All of this presumes one history, which bootstrap establishes.

Replicas also check at run time that no ballot proposes two values, that no frame is decided twice
or by fewer than two members, that no vote is sent before its write has completed, that a checkpoint
forgets no stored frame, and that each epoch starts where its seals say. A worker that finds a
violation exits. The models in spec/ check each step of the argument, show that each rule is
necessary, and list the cases that no check covers.
"""
