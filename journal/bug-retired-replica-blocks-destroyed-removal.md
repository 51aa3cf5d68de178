# retired-replica-blocks-destroyed-removal

**Found by** a tester model, who interrupted an assignment of zones, let the move finish, and then lost a zone. `remove-node --destroyed` was refused because
a node was down that no longer belonged to the sector.

**Cause.** The interrupted command had left that node in `retiring`, and a move required every node listed there.

**Fix.** A replica that an earlier move has taken out of the members is not required. It costs nothing.

**Test.** `test_former_member_that_is_down_blocks_a_move_only_while_it_votes` in `tests/server/test_progress.py`.
