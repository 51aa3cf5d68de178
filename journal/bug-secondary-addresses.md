# A server's secondary address gave no grants, and the workaround disabled the peers' UDP

A tester model found both (`outside/secondary-address-no-grants`, `guards/listen-address-disables-peer-udp`).

**Causes.** A socket on all interfaces replies from the primary address, which a pole's NAT drops. With `--listen`, a node still connected to its peers from the primary address, and they sent their datagrams there.

**Fix.** A pole socket on all interfaces reads each datagram's destination (`IP_PKTINFO`), and replies from it. A replica's opaque address has 32 bytes, too few for two IPv6 addresses, so its last byte is a row in the socket's table
of local addresses. Using the site file's host as the source was rejected: it may be a name with several addresses, or the outside of a NAT. A node with `--listen` connects from that address. The manual's caveat is deleted.

**Cost.** One more control message per datagram on such sockets, which we did not measure.

**Tests.** `test_reply_leaves_from_the_address_to_which_the_pole_has_sent` and `test_node_that_listens_on_a_secondary_address_exchanges_datagrams`.
