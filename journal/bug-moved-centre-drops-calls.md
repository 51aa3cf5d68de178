# A moved centre left occupied zones without a call

**Found by** a tester model, on real processes, in two forms.

- Each move of 4 m dropped a waiting car's call for 0.05 to 0.25 s. The adapter learned the results' centre by a poll, after they had it.
  It now asks about the frame a second ahead, and applies the answer with the first result that has it. It also polls the three replicas' maps in turn instead of together, so it sees a move within the 2 s before that applies.
  Asking all the time would double an adapter's requests, and was rejected.
- With a node down during a move of a replica, a new centre waits for that node. A new range then waited too, although the adapter had it, so a zone at 60 m never called.
  The range now applies at once. The approaches refer to the new centre, so the whole circle is published meanwhile.

**Tests.** `test_first_result_with_a_moved_centre_already_has_its_zones` and `test_blocked_change_of_the_centre_does_not_keep_an_old_range`.
