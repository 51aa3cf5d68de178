# The editor hung on a paused node, and misreported saves

**Found by** a tester, a model, in Chromium (rows M1 and M2) and on real processes (`signals/cancelled-map-puts-run-at-once`).

**Symptom.** "Saving…" stayed for over 130 s, and a discarded draft was saved later. A saved map was reported as failed, and its repetition conflicted with it. Twelve abandoned requests ran at once.

**Cause.** The editor used one node without a timeout, and took every error for a failure. The node released its lock when a client left, but the process went on.

**Fix.** See [the outcome of a save](map-saves.md#the-outcome-of-a-save). One thread per worker runs the processes in turn.

**Cost.** Two health requests a second during a save.

**Test.** `test_save_passes_a_node_that_is_paused_while_it_has_the_request`, `test_save_without_an_answer_is_unknown_and_no_conflict_for_the_next` and `test_request_of_a_disconnected_client_is_not_saved`.
