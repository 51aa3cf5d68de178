# The Hazards panel could not read across lost frames

**Found by** a tester model, 40 s after a restore that lost 11 s.

**How it showed.** The panel listed no saved alarm and said "no replica is reachable", although all nodes served.
**Earlier** stayed disabled.

**Cause.** A `history` response is cut off at the first lost frame. The page discarded its lines and requested the
whole minute again, without end.

**Fix.** The scan keeps the lines of a truncated response, continues after the last one, and skips to the `next_frame`
of a 410. The panel states the number of lost frames. A failed stream discards its buffered data, so a truncated
response can yield no line; the scan then halves the range. A failed read resumes at the frame that failed.

**Cost.** A few more requests for each loss.

**Frames that read 503 everywhere** still held up the scan, and a corrupt one did so for good. A 503 names no next frame, so the scan now
defers the rest of its range. One background task bisects the longest deferred range, and retries the single frames that remain, one every 2 s.
The heading counts the frames that are not read yet. The test is `test_hazard_scan_reads_past_unknown_frames_and_retries_them`.

**Test.** `tests/dashboard/test_browser.py::test_hazard_scan_reads_every_frame_around_lost_frames`.
