"""The Paxos roles that decide each frame.

Commit and takeover
-------------------

The owner skips phase 1. It asks one peer to vote, the one that voted on the previous frame, and
writes its own vote once that peer's has arrived. Both votes then prove the value. The owner sends
its vote to that peer and the value to the third member, which it also asks to vote when the
decision is overdue.

If a peer is more than 24 ms of round trip away, a proposer asks both peers at once. They exchange
their votes, so all three learn the value after one round trip and one fsync. A proposer that is
busy or has slow disks asks its peer for a receipt, and then writes in parallel with it. A busy one
asks both peers for a proposal after 110 ms, so that they can decide it even if it stalls.

Only a single fault has a deadline, so each frame has one standby that watches it closely: the first
receiver of its uploads other than the owner. The standby takes that frame over in two steps:

1. It asks only the third member for a promise. This is harmless, because the owner can still commit
   with the standby's vote.
2. When that promise arrives, the standby adds its own, fuses the frame and proposes it. It proposes
   the owner's value instead if that was accepted, or arrives before the fusion starts.

A standby that cannot receive, or whose third member is down, never reaches the second step. If its
writes take over 20 ms and no proposal has arrived, it does both steps at once, to save one write.

A plan states when its frame will close, and an owner that waits longer tells its peers. Each
replica measures the time from those closes to their decisions. A frame is overdue once it takes
longer than 15 of the last 16 frames did, by a round trip plus 16 ms.

Member | Starts a round
- The standby: When the frame is overdue, or at the last moment from which the measured round trips
  and work end by 230 ms, whichever is earlier. It always leaves a usual frame the time to reach the
  third member, but waits for a slow owner only until 150 ms if it has time itself.
- The standby, if it has no uploads: At that last moment.
- The standby, if the owner has missed one of the previous two frames and is silent: The duration of
  a usual frame before the close. Between 44% utilization and saturation, a frame counts as missed
  from the second step, without waiting for its decision.
- The third member, if a near owner or standby has restarted since the plan, or if a distant
  standby has missed the owner's last five proposals: At that last moment.
- A proposer that was preempted: As soon as no other round is making progress.
- Any other member: It first asks its peers for the decision, and starts a round 250 ms later.

Another round would only add to a backlog. A late frame is therefore left to an owner that is still
committing earlier ones, and a saturated member waits for any owner that still sends messages. All
this waiting ends when the frame is 600 to 700 ms old. Frames that remain undecided for 2 s are
filled by one round for the whole range.

A saturated member starts no round for a single frame that is over 400 ms old, or retries a late
one. The running member of top priority instead decides the backlog and the next frame in one
round, whose abstain names it as the owner.

Under enough load, rounds only delay and preempt each other. A member whose heartbeats wait in
queues, and that has started eight rounds without learning any live frame, therefore suspends its
takeovers: for 4 s if it has top priority, and otherwise for 12 s, or until 32 live frames are
decided. The missed frames are filled two ranges at a time. That round can also carry an epoch, so a
saturated group still completes a site change.

The owner's plans close early enough to leave time for a takeover at the measured round trips. From
400 ms on, a takeover that finds no value proposes an `outage` abstain. Decisions are applied in
frame order. A replica asks its peers for a frame that blocks them, and skips a frame that is still
unknown after 800 ms. Its subscribers wait longer, while such frames are filled at once: see
publication.py.

Choice of owner
---------------

Every proposal names the reachable, ready member of highest priority as the next owner, with these
exceptions. Members report their state in heartbeats, about every 500 ms.

The member | Is passed over
- Has started, or missed the live frames for 800 ms: For 3 to 5 s after it follows them again,
  depending on the sector's phase.
- Had one frame taken over: For one frame.
- Is not the owner, and has sent nothing since the previous frame: Until its next message, because
  it may have just failed.
- Lacks CPU time: For any member, if both others are ready. The standby takes its remaining frames
  over at once. Otherwise only for a member that is not busy, unless it loses about half of its
  time. After 3 s of that, also for a member in a back-off.
- Had two of three frames taken over, or has lacked CPU time: During a back-off,
  and only for a member that is not busy. One that has not yet reported the missed frames is passed
  over for any member.
- Is 24 ms of round trip further from its nearest peer than the other two are apart: For a member
  that is not busy.
- Has had an older site file than a peer for 2 s: Until it has that file, because only an owner
  starts an epoch.
- Cannot write to its disk: Until it can.
- Received no granted uploads: During a back-off.
- Received none, and neither did the other members: For 20 s. The members try in turn every 10 s,
  but only while a standby hears hellos.

A back-off lasts 5 s. It doubles, up to 320 s, each time that the member fails again on its return.
A member is busy from a utilization of 0.7.

Distance
--------

The limit is a round trip of 65 ms between any two replicas, with half of it in each direction.
Beyond it, a takeover can miss the deadline. Heartbeats measure the round trips, and `polefuse
status` names the links that exceed the limit. It cannot detect an asymmetric link.

A standby learns a takeover half a round trip before the third member does. If the owner's peers are
over 24 ms apart, the member of lowest priority is therefore not the standby. The first replica to
publish is then one of the two that subscribers follow. While the other peer is still recovering
from a restart, frames close earlier instead.

If the third member promises before the owner's value arrives, and the standby then cannot vote, the
owner needs both phases, and the frame is late. So a takeover leaves the owner the time for its
slowest relay, and a standby starts none while its own disk is stalled, or while only its link to
the owner is cut. An owner that is preempted by a standby that it cannot hear lets that one finish.
The third member sees such a cut by the missing votes, and forwards its decisions to that peer.

Witnesses
---------

Machines that were rolled back to snapshots are identical to machines after a power failure, so the
absence of a vote proves nothing. A witness of a frame is a member whose process has run since
before that frame, and so reports all its votes on it. Each promise says whether its sender is one.

Phase 1 finds | Phase 2 proposes
- A proven value: That value.
- Two witnesses: The value of the highest ballot. Without one, a new result or an `outage` abstain.
- Neither: That the frame is lost. An epoch in the highest value is kept.

A value is proven if two witnesses have accepted it at one ballot. Each vote records that about its
own acceptor. A proposer accepts its value in memory before it sends it, and says so, so the other
voter's record is a proof by itself. So is the proposer's, which it writes once a witness has voted.

No replica learns a value, and so none serves it, until two members have reported a durable proof.
If a quorum has fewer, as after a restart or in a joint round, the proposer repeats phase 2, and the
others record the decision as a proof. Two restarted members are no quorum, but they copy each
other's proofs, and then serve those frames without the third.

A member that is no witness accepts a value only from a round in which its present process has
promised. A result takes precedence over a loss: if a disk returns with the result or a proof of it,
all members store that result.
"""
