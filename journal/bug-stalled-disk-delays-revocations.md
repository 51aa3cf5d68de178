# One stalled data volume delays every revocation and site change by 20 s

**Found by** a tester model, on real processes with a frozen file system.

**Symptom.** A revoked token worked on the healthy primary for 22 s. `site set-budget` was in force after 21 s, and ended after 42 s.

**Cause.** The node answers status requests, but its supervisor blocks while it saves a vote. The command waited for every node
until the timeout of 20 s, once for the votes and once for the decided configuration.

**Fix.** Once a quorum with intact records has answered, the other voters have 1 s in each phase. A slow voter is not excluded, so it
still counts if another one fails. Once a quorum has saved a configuration, or a majority a bundle, the others have 5 s. Each
period is at least as long as the quorum took. Success still needs a quorum that uses the change.

**Cost.** A change takes 2 s longer than with a node that is down. A node that is over 5 s slower than the quorum gets the change after
the command has ended. The full timeout remains where the slow answer can matter: without an intact quorum, and while a voter runs on an unconfirmed copy.

**Test.** `tests/server/test_slow_voters.py`.
