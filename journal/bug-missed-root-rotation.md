# A node that missed a root key rotation kept revoked keys valid

A tester model found it on real processes. One node was down during `rotate-root`, `retire-pole-keys` and two
revocations. It came back as the primary, answered the revoked token with 200, and fused the revoked pole in
about 200 of 296 frames, for as long as the run lasted.

## Cause

A node fetched the configuration with a token derived from its root key, so the change that it needed most was
the one that locked it out. It took the 401 for an unreachable peer, and went on.

## Fix

- Each request carries a proof, signed with the key of the node's certificate and with that of its installed
  `node.pem`, and bound to the recipient. A peer accepts the first if a current authority issued the certificate, and
  the second if it has seen that key before. Either way the node must be a member, and not destroyed. So neither a
  new root key nor a new authority locks a member out. The old token is still sent, since a peer that has
  missed a node's addition, or runs 0.2.0, knows no other.
- Every answer to a node states the access revision, also a 401. A worker that is still behind it after 2 s, or at
  its start, answers tokens with 503, closes its streams, drops its pole keys and gives up its sectors. This covers what
  a fetch cannot: a removed node that keeps running, and a supervisor that is blocked on its disk.
- One peer on another line of changes does not count, or one node could stop the other two. Two do.

## Rejected

Accepting the tokens of retired root keys would have kept a stolen server reading. Client certificates do not exist
on a loopback site, and would make browsers ask for one. The peer links are authenticated, but a spare
node has none.

## Tests and cost

`tests/server/test_key_accidents.py`: the two `test_node_that_missed_...` tests, and the end of the test of a destroyed node.
No format changed. A proof is verified once per peer and change.
