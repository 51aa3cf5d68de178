# `status` reported a fork that never happened

A tester model found it in the new handling of [duplicate nodes](duplicate-nodes.md). A copy was admitted for a moment, then displaced by the original, and kept being refused. When the third node later failed, `status` named the original as a second process.

**Cause.** Every attempt of the displaced process was judged as a return, against all later periods in which the node had served with only the original.

**Fix.** Only an attempt after a silence of 2.5 s counts as a return. A process that is being refused gives up its other links, so it cannot have served meanwhile.

**Test.** `test_copy_that_keeps_being_refused_is_no_fork`.
