# A read of a lost frame could count as corrupt while its imported result arrived

**Found by** a model, from one failure of `test_released_volumes_are_imported`, in which a replica reported a corrupt record.

**Symptom.** `status` names a corrupt record on an intact disk, and the replica fetches the frame again.

**Cause.** A read searched the frame's segment, and then the lost ranges. If the outcome was written in between, the first search lacked it and the second ended the loss before it, so the read returned nothing.
The failed run did not log which counter rose, so this is a sufficient cause, not a proven one. A vote file that the test's `SIGKILL` tears would count too.

**Fix.** The read searches the segment once more.

**Cost.** Only that race repeats a search.

**Test.** `test_read_of_a_lost_frame_finds_the_outcome_that_is_written_meanwhile`.
