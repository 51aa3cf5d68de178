# L22 and K15: the dashboard's policy, the adapter's metrics and the root key

**Found by** reviewer models that read the manual and this journal.

## The dashboard could connect to any host on IPv6 sites (fixed)

A host source of a Content-Security-Policy cannot name an IPv6 address, so the policy allowed the whole scheme. The page now also has a
`Connection-Allowlist` header, whose URL patterns can. Chromium 156 enforces it; a browser that does not is as open as before. It costs nothing.
The test is `tests/dashboard/test_connections.py`.

## The adapter's `/metrics` needed no token (fixed)

It told anyone on the signal network the controllers' addresses and whether each is in fail-safe. The listener has no certificate, so asking for
the subscriber token would send a secret that reads every result in clear text. It therefore has its own token, from `--listen-token-file`, and answers 401 without one.
The cost is an upgrade step: a released Prometheus configuration sends no token, so `PolefuseAdapterDown` fires until it does.

The list that a standby read also had the addresses. A released pair has no token, and a refused standby would write beside the primary. The standby therefore names its own controllers, and gets only their leases.
Without a token, anybody can still confirm a guessed intersection, address and group, since those are all that such a pair is sure to share. A token derived from the API token or the SNMP community would separate pairs in which those differ.
At first, an adapter without a token refused a local Prometheus too, which silenced its alerts. The script `alert-two-files-one-controller` showed that.
Loopback now needs no token unless one is set, as it needs no TLS on a node.
The tests are `test_adapter_metrics_need_a_token`, `test_adapter_without_a_token_serves_metrics_on_loopback` and `test_adapter_without_a_token_names_no_controller`.

## Every node can derive every pole key (open)

The keys in the poles' files are derived from one root key, which every node of an existing site has on its disk. No change of the nodes can take that
knowledge back: it needs another derivation, and a new key file on every pole. With three nodes it would gain nothing, since each hosts every sector. It was not
attempted. A root rotation ends a stolen node's keys.

A design: the root stays in the site directory, which derives one secret per sector, and the pole keys from that. `access.json` holds each secret encrypted for the
certificates of the sector's three nodes. Moving a replica adds a recipient, and only a rotation of that sector excludes the former one. Moving an intersection needs new
keys on its poles. An existing site adopts it with a root rotation.

No smaller change works. A pole's cipher is symmetric, so a node that can authenticate a pole can also forge it, and `replace-node` or `rebalance` may give any node any sector.
A node therefore either holds every key beforehand, or receives a sector's keys when it joins. The second is a new key distribution:

- A move would need the root key and the joining node's public key. Today the admin token suffices, also when a dead node must be replaced.
- It would change the site and the access list together, while a round decides only one of them.
- A former member keeps what it has learned, so each move would also need new files on the sector's poles. Only signatures avoid that, and one has 64 bytes, as much as a whole hello.

Withholding the root key only from spare nodes would pass the test, but any node with one sector would still derive all keys.
