# An "ignored" edit of `workers` took effect

A tester model raised `workers` in a server's `site.toml`. The node logged `site_edit_ignored`, but ran that many workers, so its peer ports moved and it never became ready.

The supervisor read its own entry and the bundle from the installed file before the store had chosen a configuration. It now reads both from the chosen one. A node with an
empty data directory has only the edited file at first. If the configuration that it fetches gives it another host, port, worker count or bundle, it saves that and exits, and systemd starts it again.

`test_edited_worker_count_has_no_effect` in `tests/server/test_supervisor.py` shows both cases. The fix costs nothing.
