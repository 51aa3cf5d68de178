# Subscriptions and removed intersections

Covers `removed-intersection-blocks-new-subscriptions` and `subscribe-to-removed-never-exits`. A tester model
found both on real nodes.

**Symptoms.** After a removal with a node down, a client got nothing for a new subscription in that sector.
`polefuse subscribe` retried a removed intersection for ever.

**Causes.** The shared request still listed the removed intersection, and a replica refused all of it. The
subscription treated the permanent 410 like any failed stream.

**Fix.** A sector stream leaves out removed intersections, as an open one already did. Refreshing the routes
in the client instead would have depended on the first node that answers, which may have missed the removal.
A new subscription to a removed intersection raises `RequestError`. An open one yields `Unavailable` with
`is_removed`, because an exception would end programs that follow other intersections too; the command exits 2.

**Cost.** None.

**Tests.** The two tests of removals in `tests/client/test_shared_streams.py`.
