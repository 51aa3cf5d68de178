# A burst of admin commands made the supervisors kill healthy workers

A tester model started 24 `keys add-token` commands at once. All three nodes killed workers as unresponsive, and up to 76 outcomes were late or missing.

The supervisor counted a worker's silence in iterations of its loop, so that a pause of the whole node counts as one. Each forwarded request also ends an
iteration, so 30 requests between two reports looked like 15 s. Checks now run at most every 0.5 s, and a pause still counts as one.

The supervisor could also block on a worker that hung in the middle of a message, or whose pipe was full, and then neither restarted it nor passed on a revocation. A
send timeout would have had to choose between blocking for long and killing a worker early. Each message is now one packet with the descriptors of memory files, sent without
blocking, and kept in order if the socket is full.

`tests/server/test_supervisor.py` has `test_burst_of_requests_restarts_no_worker` and `test_worker_that_reads_nothing_does_not_block_the_supervisor`. The fix costs nothing.
