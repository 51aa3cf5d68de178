# `site pull` invented a key for a node that another administrator had added

A tester model found it. After a pull in a second copy of the site directory, `rotate-root` ran there while the
added node was down. The node could not decrypt its secrets, took its sectors back, and abstained in about 285 of 296 frames.

## Causes and fixes

| Cause | Fix |
|---|---|
| A pull created `node.pem` for every node that was new to the copy. | A command marks a node in `admin/new-nodes/` before it proposes it, and only a marked node gets secrets. A pull still finishes an interrupted `add-node`. |
| A rotation trusted the local file for a node that was down. | Nodes learn each other's public keys from their polls, and keep them in `peer-keys.json`. A rotation asks them first, which also overrides the keys that 0.2.0 invented. If nobody knows the key, the node keeps its secrets and the command names it. |
| An owner without keys grants nothing, so it never counted as starved. | A replica without usable credentials reports the newest possible failure, which makes it the last choice. |

The public key could have been a field of the decided configuration. That needs a new peer protocol, and so an
upgrade that stops the site, and it knows nothing of nodes that were added earlier. Deriving node keys from
`admin/` needs no state, but would let an old copy of it read all future secrets. Reporting ordinary starvation would name the
node as the owner again at the end of each back-off.

## Tests and cost

`test_second_copy_of_the_directory_rotates_for_an_added_node_that_is_down` in `tests/server/test_key_accidents.py`, and
`test_primary_without_credentials_does_not_own_frames_until_it_has_them` in `tests/sector/test_ownership.py`.
A pull no longer replaces a lost `nodes/NAME/`.
