# One mistyped host crash-looped every node

A reviewer model added a node at `delta..example.invalid`. The command exited 0, worker 0 of every node then ended at each start, and no
command could undo it, because a worker polls its peers before it opens the API.

The resolver raises `UnicodeError` for such a name, and the poll caught only network errors. Now any exception of a request means that the
peer is unreachable. A new node's host must also survive IDNA encoding, and must not end in a number unless it is an IP address. That check
applies to changes and to `init`, and not to reading a site: otherwise a site that already holds such a host could be neither started nor corrected.

Going through the other fields found three more that were accepted unchecked: IDs in `removed_node_ids` and `destroyed_node_ids` that no node
ever had, which could block every later `add-node`, and an unknown zone in `zone_links`, which was ignored.

`tests/config/test_configuration.py` has the refusals, and `test_stored_malformed_host_is_only_unreachable` in
`tests/server/test_invalid_changes.py` starts real nodes with such a host. The fix costs nothing.

A tester model noticed the same mistake in `polefuse mqtt`, where a malformed `--broker` ended in a traceback. It now gets the same check, which
`tests/cli/test_mqtt_options.py` shows.
