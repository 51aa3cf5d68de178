# A member that is cut off during a change makes the command fail after 120 s

**Found by** a tester model, on real processes.

**Symptom.** A member lost its peers a second after `add-intersections` had been decided. The change was in force, but the command failed after 125 s and wrote no key file.

**Cause.** The command excused an isolated member only if it had missed the revision and heard no peer. It waited for any other member that answered but was not ready.

**Fix.** A member without a two-way link to a peer counts as down: a change that is in force does not wait for it, a move fails after 10 s, and a change without a connected majority is deferred. A member that stalls for any other reason delays a change that is in force by 10 s, and is then named.

**Cost.** A command other than a move can exit 0 while one member is not ready, as it does while one is down.

**Test.** `test_change_in_force_does_not_wait_for_a_member_without_a_two_way_link` and the three tests after it.
