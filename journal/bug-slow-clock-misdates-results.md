# slow-clock-misdates-results, restart-with-fast-clock-never-resumes, blackout-and-lost-disk-needs-third-node, second-clock-step-refused

**Found by** tester models, with one node down and the wall clock of another shifted.

| Symptom | Cause |
|---|---|
| After a power failure, two nodes served at the time of a clock that was 12 s slow, and saved results under the wrong frames. | Of two clocks, a starting group took the earlier, however far apart they were. |
| A node that restarted with a clock an hour ahead stopped the sector for that hour. | Its fence took the latest wall clock, although its peer had kept the group's time. |
| After a power failure that cost one disk, two nodes waited for the third. | Only an anchored clock could bound the loss, and only service anchors a clock. |
| A second step of all clocks by 3 s was never followed. | The limit of 5 s was measured from the first anchor. |

**Fix.** A group starts only at a time on which two clocks agree. The poles are the third clock when a node is down:
one that has not rebooted still keeps the group's time on its monotonic clock, and each hello names a frame. More than
half of a sector's poles must agree with a node's wall clock, so they can choose a time but not set one. Poles
that have rebooted do not count, since a power failure leaves their clocks and a server's slow by the same amount.

A clock that is anchored, or that the poles confirm, also bounds a lost disk, and limits one wall clock's part in
a fence to 5 s. That margin covers a step that the other two members followed meanwhile. A step is now also
measured from the time that the group uses.

In `clocks.pml`, `two_clocks_to_start` replaces `earlier_first_clock`, and the bound has the new form.

**What no node can know.** With two clocks that differ, the third node down and the poles rebooted, nothing tells which
clock is right. The nodes wait, and `status` says why. An error below 1 s still takes the earlier clock.

**Cost.** Beside a fast clock, two nodes resume after 6 s instead of 1 s. Until its first decision, a replica
authenticates the hellos that it used to drop.

**Test.** `tests/sector/test_wrong_clocks.py`, and `test_each_of_two_small_steps_is_followed`.
