# A node gave a corrupt configuration a new checksum

A tester model flipped one bit of `configuration.json`. The node started with other content under the same revision, and refused every later change, revocations included.

Version 0.1.0 stored no checksums, so a node sealed whatever it loaded, also a document whose checksum was wrong.

- The file has a checksum of its own, which also covers revision 1 and the node ID. In an older file, a document with a lineage must match it.
- A damaged file may have held revocations that the installed `access.json` lacks. The node therefore serves nothing, and leaves the file in place, until a peer or
  an administrator has offered a configuration. It keeps its vote for the configuration that it fetches.
- The access list is adopted even if the sites conflict.

`tests/server/test_configuration_rounds.py` and `test_node_with_a_flipped_bit_fetches_the_configuration` show it. `configuration.json` has format 2, and format 1 is still read. A node
with a damaged file and no peer no longer serves rereads.
