# An intersection that is added during a blocked move waits

A fault schedule found it (K58). **It is open.** The test is `test_intersection_added_during_a_blocked_move_is_served_within_5_s`.

**Cause.** A sector has one epoch for each revision of the site file. The revision that adds the intersection also has the move's new members, and a change of members needs the seals of all three old ones.
In virtual time, a replacement at 2 s, a kill at 1.9 or 2.3 s and an addition at 4 s left the intersection without an outcome for each of the three members, the leaving one included.

Shard seed 704000045 seemed to lack a frame 8 s after the addition, but that count forgot the 3 s of warm-up. It is the same bug: a pause and then a full disk made four attempts lack a seal,
and the first result came 6.9 s after the addition. No later frame is missing. The test has both seeds.

**Attempt.** `experiments/interim_epoch.patch` lets two members decide an epoch with the newest layout and the old members. It takes the revision before the target's, which the blocked move has left unused.
With it, the test's schedule and all six of those runs keep every promise.

**Why it was not kept.** That revision then means two things: a site file with the new members and the old layout, and an epoch with the opposite. By reading the code, two consumers would go wrong:

- A restore adopts an epoch's layout only if its revision is above the site file's. With the site file of the move, it would not recover the added intersection.
- `status` reports the revision of a replica's epoch, so the move's revision would seem to be in effect.

A late first result is the smaller harm. A fix needs a revision that no site file has, for example by counting in steps of two while a move is pending, and the commands must wait for that one.
