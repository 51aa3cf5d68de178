# One client could stop `polefuse studies`

A tester model found both on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| About 1,000 idle connections without a token stopped the page, which logged 3 MB/s. | Nothing limited connections, so the process ran out of descriptors. | `serve_http` keeps at most a quarter of the descriptor limit, or 1,024, and closes the longest idle one, also during its TLS handshake. A running request is never closed. | `idle_connections`, `stalled_handshakes` |
| A slow reader of years of counts held gigabytes. | All of a shard's volumes, and then each intersection's whole text, were one buffer. Nothing limited the responses. | Groups of intersections are computed as the reader advances, and formatted in parts of 200,000 rows. Four responses above 1 MiB run at a time, a fifth gets HTTP 503, and one that takes 2 minutes for 1 MiB ends. | `bounded_parts`, `large_downloads` |

The listeners of `polefuse ntcip` and `polefuse archive` had the first fault too, and now share the fix. The nodes' own pool was not reused, because it is tied to their frame throttle and their roles.

**Limit.** A download still holds one group for each core. That is about 100 MB for ten years of an intersection with 60 series, by calculation.
