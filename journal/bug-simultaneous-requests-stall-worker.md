# simultaneous-requests-stall-worker

**Found by** a tester model as a lead, and then reproduced on real nodes. 1,000 open connections per node, without a token, each sent 30 KB of one-byte
chunks at the same time. 38 of 80 frames were late or missing, by up to 4 s. With pipelined requests instead, 9 were late.

**Cause.** The throttle admitted connections and requests, but the HTTP parser ran whenever bytes arrived. The limit of 32 KiB bounded
one connection's share, not the sum.

**Fix.** Received bytes wait in a queue. One task parses 1 KiB of each connection in turn, within the throttle. Only bytes that follow an
admin token bypass it. Both cases now have no late frame.

**Test.** `test_requests_of_open_connections_are_parsed_within_the_throttle`.

**Cost.** Each request waits for the throttle once more, and behind 1 KiB of every other connection that has unparsed bytes.
