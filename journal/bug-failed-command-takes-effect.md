# Commands failed after their change, and did not say so

A tester model ran commands in a copy of the site directory that lacked the newest root key. They exited 2 with "pole-root.key lacks root key", although the intersection was removed and the token existed. The token was never printed.

Key files are written after the decision. A change that adds a pole or a node now checks first that it can create their secrets. Other changes still proceed, since a revocation must not wait for another administrator's key, and any error
after the decision says that the site has the change. `add-token` prints its token before it writes a file.

`test_copy_without_the_new_root_key_refuses_or_says_that_its_change_applies` in `tests/server/test_unconfirmed_changes.py` shows it. The fix costs nothing.
