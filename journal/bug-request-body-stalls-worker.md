# Clients that could stop the results

Covers `request-body-stalls-worker`, `leaked-connections-stop-the-site`, `mass-disconnect-stalls-worker`,
`refused-rereads-bypass-throttle` and `caught-up-replays-bypass-throttle`. A tester model found all five on
real nodes. They have one cause: work that a client causes ran outside the throttle and had no bound.

| Symptom | Cause | Fix |
|---|---|---|
| One 4 MB gzip request without a token made 98 of 120 frames late. | aiohttp inflated the unread body after the 401. | Nothing is inflated. `ApiConnection` passes at most 32 KiB of a request to the parser until it has shown an admin token. |
| Idle connections used up the descriptors, and storage reported a failed disk. | Connections were accepted without a limit. | `ConnectionPool` has one limit for connections without a valid token and one for the others. The peer port keeps 64 without a certificate. |
| Revoking a token with 500 streams stalled every replica. | Each departure of a protected stream tested all surplus ones. | One queue per quota. `CallPacer` also spreads the disconnections, whether the server or the client closes. |
| Refused rereads made a protected stream late. | Only a reread that got as far as its result waited for the throttle. | It waits before authorization. |
| 6,000 replays that had caught up did too. | Their branch had no slice. | Every step of a replay has one. |

Turning off decompression alone would have left bodies of one-byte chunks, which cost a Python call per
six bytes, and headers of 1 MB. Closing at once instead of lingering would have replaced the 401 by a reset.
With one common limit, a newcomer would have evicted the previous newcomer in its handshake while
leaked connections with a token filled the rest, so there are two.

An `Expect` header that aiohttp refuses before any middleware now closes the connection, and a
non-ASCII one gets 417 instead of 500. A `q` value in `Accept` no longer gets 406, and an unknown
binary version of `history` does.

**Cost.** One more Python call per read from an API socket; live streams still write to the transport
directly. The last of 10,000 revoked streams closes after 6 s. A subscriber's 10,001st stream on a worker gets 503.

**Tests.** `tests/server/test_connection_limits.py`, with and without TLS;
`test_departure_examines_only_the_subscribers_that_it_promotes`;
`test_replay_that_has_caught_up_waits_for_the_throttle`.
