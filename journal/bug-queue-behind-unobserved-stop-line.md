# A queue of 82 m was logged as 0 m when the stop line's pole failed

**Found by** a tester model, on real processes. The first 12 m of a lane of 180 m were unobserved, and ten cars were listed behind them.

**Cause.** A lane counted as observed if at most a tenth of it was not. The first listed car was too far from the line to begin a queue, and only a queue with vehicles could be truncated.

**Fix.** The same share now also applies to the ground of the queue, or without one to the ground on which it would begin. The row is then empty.

**Test.** `test_queue_behind_an_unobserved_stop_line_is_unknown`.
