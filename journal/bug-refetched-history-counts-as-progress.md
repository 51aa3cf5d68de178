# A history copy that always fails counts as progress

**Found by** a model that read the [fix for slow links](bug-slow-link-stops-history-copy.md). A test in one process confirmed it.

**Symptom.** A replica that can receive a segment, but not write or install it, fetches it again every 2 s. Each fetch raised
`fetched_history_bytes`, which restarts the timeout of a command that waits for the copy.

**Fix.** A fetch counts only the bytes by which it exceeds every earlier fetch of that segment in the same run of the replica. The total is then bounded by the size of the history.

**Cost.** One integer per copied segment. If a slow link fails in the middle of a batch, its repetition is no progress until it passes that point.

**Test.** `test_repeated_fetch_of_a_segment_is_no_progress`.
