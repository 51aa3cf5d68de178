# first-name-server-down

**Found by** a tester model, with two name servers on loopback of which the first was silent.

**Symptom.** Each lookup succeeded after the resolver's 5 s. A restarted node never rejoined, and
`polefuse get` exited 1.

**Cause.** The lookup ran inside the connect timeout (1 s between nodes, 3 s in the client), and each
attempt started a new one.

**Fix.** `name_resolution.py` looks each name up in a thread that outlives its callers, outside the
connect timeout. Once a name has had an address, a connection waits 50 ms for a newer one and then
uses the previous, also if the lookup fails. Peer links, configuration polls and the client use it.
An exception of any type while connecting to a peer now means only that the peer is unreachable.
History fetches, admin commands and poles use blocking calls whose timeouts exclude the lookup.

The event loop's own `getaddrinfo` was no option: libuv has four threads for it, cancelled lookups
keep them, and they delay the exit of a command.

**Cost.** One thread for the duration of a lookup, at most every 5 s per name. While lookups are
slow, the first attempt after a change of address goes to the old one.

**Test.** `tests/test_name_resolution.py`.
