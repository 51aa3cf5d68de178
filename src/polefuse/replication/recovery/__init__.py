"""Recovery from lost votes and from gaps.

Restart
-------

A rolled-back disk looks healthy, so every start counts as a possible loss of votes. The replica
takes a random incarnation and learns a fence: the newest frame on which it may have voted.

Peers reachable | Fence
- Two: The highest frame that either has proposed, voted on or learned.
- One, or a sealed one: The later of the two clocks, plus 1 s, plus three frames. One clock alone
  counts as at most 5 s ahead of a confirmed group clock.

The fence always covers the frames up to the one after the replica's start. Above it, a replica
votes normally. A frame with fewer than two unfenced voters needs all three votes, in both phases.
After a power failure of the whole group, two nodes therefore resume service, and the gap itself is
decided when the third returns. Until then its frames read as unavailable. That takes one round and
one record, however long the gap was.

A move between two workers of a node is the one exception. The stopping run leaves the newest frame
on which it may have voted in the node's memory. The next run takes that as its fence, if it knows
the same epochs, and counts a pause from those votes. It is a witness of all later frames, so it
votes as soon as one peer has answered its first heartbeat.

A replica ignores a restarted peer while the poles spend grants that neither of them knows, since
that peer may be an image of a node that is still serving; see foreign_service.py.

A returning replica resumes its live stream at the current frame, and leaves the frames that it
missed to the history copy.

Several lost disks
------------------

A replica knows that it has lost votes if its directory is empty or a copy, if intact votes follow a
damaged one, or if its peers or its machine remember another disk or a later write in its place. It
then answers no reads until it is confirmed, by `polefuse site restore` or by all other members that
are not destroyed, which record the loss. One member is not enough, because the earlier disk may
still be serving with the other. That limits the loss to the frames up to 1.3 s after its start, or
to those that the members have reported, and its fence covers them. Until then it is fenced for all
frames, also if it learns of another disk in its place while it runs. A node that has yet to join
needs only one member, if that one's own loss has ended and the group's clock is confirmed.

A frame is uncertain if two of its voters may have lost their votes on it, with a disk or with a
corrupt record, since those two may have decided it alone. No round runs for it until one of the
disks returns or `site restore` accepts the loss, which holds for 30 s. A round then keeps a proven
value, and otherwise decides that the frame is lost. Every vote states what its disk has lost, so a
round never takes one disk of a node for another.

No round can run for a frame whose voters have left the site. If no present member holds it, it
counts as uncertain, and `site restore` stores it as lost without a round. The command's permit
lists the replicas that the site file has as retiring, and no frame is given up until each has
reported that it lacks it too.

Copies may lack the newest epochs. A replica that resumes by a permit therefore saves its site file
in the vote log, and tells its peers to do so, until all frames of earlier revisions are decided.
Those frames list that file's intersections and use its poses. An intersection that the epoch lacks,
or has with another centre, abstains with `outage`.

A permit can name one absent member, whose disk never returns. If the group's clock is within 1 s of
the administrator's, the other two then imply the vote that it would cast with an empty disk.

A disk that returns, or an imported one, may hold results that the others have stored as lost. They
copy those from it. Until then, a frame that any member remembers as served reads as lost only if no
reachable replica has it.

A confirmation that was made beside frames of the future fences the sector until that time. `site
restore` discards it if the nodes and the administrator's machine agree that it is over 10 s ahead,
and no member holds such a frame.
"""
