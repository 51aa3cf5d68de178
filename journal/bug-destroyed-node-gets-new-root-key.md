# A destroyed node got the new root key

A tester model ran `rotate-root` while `replace-node --destroyed` was still copying history. `access.json` then held
secrets for the stolen server, which fetched them and kept up with every later revision.

A removed node stays in `site.nodes` while one of its replicas is retiring, and the rotation issued secrets to that
list. `Site.trusted_nodes` now leaves out the destroyed nodes. Rotations use it, and so does `retire-authority`,
which waited for the stolen server. The same mistake sent credentials there: the nodes polled it with the token of the new root key,
and commands sent it the admin token. Both stop once they know of the declaration.

`test_destroyed_node_gets_no_secret_while_it_is_being_replaced` in `tests/server/test_key_accidents.py` shows it. The fix costs nothing.
