# Five small faults in the operator's tools

A tester model found these on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a hung node, a change applied after 9 to 10 s instead of 5. | A command reads the statuses four times, and waited 2 s each time. | For 5 s after a timeout, that node gets 0.3 s. | `test_hung_statuses.py` |
| FaultyPoles never fired while the primary changed every 100 s. | A new primary lists no silent pole for 3 s. | The rule looks back 45 s. | `although_each_new_primary` |
| `studies` answered 503 once all servers were replaced. | It kept the addresses of its start. | It rereads `site.toml`, since it has no token with which to follow the site. | `test_studies_nodes.py` |
| A numbered intersection could not be added again. | Its number was a used ID. | It keeps its name and gets a new ID. | `returns_with_its_name` |
| A new shard was refused while a node was down, although the manual did not say so. | One empty disk and one peer cannot tell a new shard from a lost one. | None is safe, and the manual now says so. | |
