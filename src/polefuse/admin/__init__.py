"""Administration of a running site through its HTTP API.

A majority of the nodes that hold replicas votes on each change, so a revision has only one content.
A zone with half of them or more counts for just under half, so that changes survive its loss. The
command then sends the change to every node that answers, waits until it is in effect on a majority,
and rewrites `site.toml`. A node that was down fetches the change from the others. When two commands
run at once, one of them may be refused, and then has no effect.

A command that fails says whether its change can still take effect. After an interrupted command,
run `polefuse site pull`, which finishes or cancels its change, and repeat the command if
`site.toml` lacks it. A pull that cannot confirm that a majority uses the configuration still writes
it, but exits 1. A command gives up after 10 s without a node or a disk that it needs, or after 120
s without progress. Other commands may run during a move, and do not wait for it. `drain-node`,
`remove-node` and `replace-node` succeed only once the node has no replica, and `rebalance` and an
`apply` without edits once no replica is moving.

Changes of nodes move replicas in steps. Each step changes at most one replica of a sector, and the
next step waits until the new replica has copied the history. Other sectors may change their primary
to even out the load.

`rebalance` weighs a sector by its poles times its `load_factor`, which `--measure-s` first sets
from the sectors' CPU use, so run that once at rush hour. Repeated on an unchanged site, it moves
nothing.

While a node is down
--------------------

This table also applies if a node is cut off from its peers, in either direction, and if it fails
during a command. Only a move of replicas then fails, after 10 s. Once any other change is in force,
the command waits at most 10 s for a replica that makes no progress, and then names it. A node whose
disk has stalled delays a change by about 2 s, and the end of the command by another 5 s.

Change | Effect
- Add, revoke or rotate a key or token; add a node: It applies at once. Only `retire-authority`
  needs all nodes.
- Lower a budget or the retention period: It applies within 1.2 s on every node that has the change.
  Nodes learn changes from each other within about 3 s.
- Roll out or revert a bundle; change a pole's position or heading: It applies at once. The node
  catches up when it returns.
- Remove poles or intersections: The poles lose their keys at once.
- Remove or replace that node with `--destroyed`: It proceeds, also if the node died in the middle
  of another move.
- Any other change of a sector, such as an added pole, a higher budget, or a new centre with the
  poses of its poles: It applies within 5 s. A sector whose move that node has interrupted keeps its
  old settings until the move has ended.
- Move another replica of its sectors, or place a new sector on it: It is refused.

Keys
----

A node that was down fetches the changes before it serves, whichever rotations it has missed. A
running node that a command cannot reach learns the change from any peer within seconds, through the
API or over the peer links. New requests wait while it knows of a newer access list. If it cannot
get that within 2 s, it answers tokens with HTTP 503 and leaves its sectors to the others, and
`polefuse status` says so.

If a pole is rotated again before retire-pole-keys, its oldest key ends at once. That is refused
while the pole uses that key or is silent. To finish an interrupted rotation, run `polefuse site
pull`.

New secrets reach a node inside `access.json`, encrypted to the key in its installed `node.pem`.
Keep that file. If it has leaked, treat the node as stolen. Only the copy of the site directory in
which `add-node` ran has that file. Other copies learn its public key from the running nodes, so
they can rotate while the node is down, once it has run.
"""
