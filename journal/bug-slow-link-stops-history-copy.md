# A history copy makes no progress on a slow link

**Found by** a tester model, as a lead at 128 kbit/s. One batch over a link of that rate reproduced it.

**Cause.** The 10 s timeout of a TLS write covers the whole call, and a batch of 1 MiB was one call, so every batch was cut off.
The lag also falls only by segments of 4,096 frames, so a command took a slow copy for a stalled one.

**Fix.** A batch is written in slices, each with a timeout of 60 s. Workers report the bytes that they have fetched, and commands count those as progress.

**Cost.** A source thread waits 60 s for a dead receiver. A stalled move is reported only once the site's other copies have ended.

**Tests.** `test_batch_may_take_longer_than_the_timeout_on_a_slow_link` and `test_transfer_within_one_segment_is_progress`.
