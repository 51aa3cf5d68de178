# Replays that hung, gave up or ended early

Covers `replay-hangs-on-partitioned-replica`, `waiting-replay-sends-no-comments`,
`replay-accepts-one-replicas-refusal`, `replay-from-start-is-empty-after-expiry`,
`replay-before-added-intersection-fails` and `history-truncated-over-http10`. Tester models found
them on real nodes.

**Symptoms.** `export` hung on a replica that was cut off. `subscribe --from` failed after 10 s on a healthy
site if the frame was in the future. One replica's 401 ended a replay. On a site older than its retention,
a replay from frame 0 was an empty success.

**Causes.** The client took any byte for life, and the server sent comments in exactly the wrong case: when it
was stuck. The client's loop had no rule for refusals. The server checked for expiry before it had moved to the
first frame of the service, and ended the stream normally when it met expiry later.

**Fix.** The server sends a comment after each second of silence, with the newest decided frame that the replay
has passed. The client counts events, and comments with a higher number, as progress. It leaves a replica after
3 s without any. A refusal is final once every replica has been tried and none has accepted. A replay from
before the service starts at the oldest unexpired frame. One that cannot continue lacks its final chunk; over
HTTP/1.0, which has no chunks, it and `history` end with a TCP reset, even if the worker is killed. The replay
of a removed intersection ends, since its comments would otherwise have kept a client waiting for ever.

We rejected deriving the wait for a future frame from the client's clock, which may be wrong, and which does not
cover a replay that skips hours from before an intersection was added.

**Cost.** None on the frame path. Against a 0.2.0 node, a client still gives up on a frame over 10 s ahead.

**Tests.** `tests/client/test_replay.py`.
