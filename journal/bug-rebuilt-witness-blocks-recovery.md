# rebuilt-witness-blocks-recovery

**Found by** a tester model: a node whose disk had ever been replaced could not confirm an empty peer without the third. A node that had joined
by a move was affected too.

**Cause.** A disk's loss never ended. The rule that two replacements may leave together therefore applied for good.

**Fix.** A disk clears its loss once it has stored those frames, and all members have durably recorded its confirmation. Any of them
would then recognize the original disk.

**Not changed.** A witness still needs the third member if its clock is not confirmed, as after a blackout of all nodes and poles that also
costs a disk. That state is identical to two clocks that are behind, in which a delivered frame could be decided again.

**Tests.** `test_node_that_was_rebuilt_long_ago_resumes_with_one_empty_peer`, its variant for a move, and `losses/host_records`.
