# A node with a read-only disk ignored revocations

A tester model made one data directory read-only and revoked a token. That node kept streaming to it, because it used a configuration only after saving it.

A decided configuration needs no durable copy to be right: the other nodes hold it, and a restart polls them before it serves. The supervisor now passes it to the workers first,
then saves it, and retries every 5 s. Only a vote must be durable, and it first saves its base, since it overwrites the vote of the previous round.

A disk that stalls instead of failing can block the supervisor in that vote, before the change arrives. The workers then learn the newer revision from their polls, and
[stop serving](bug-missed-root-rotation.md).

`tests/server/test_supervisor.py` tests both disks, and `test_vote_is_never_durable_before_its_base` the order. No format changed.
