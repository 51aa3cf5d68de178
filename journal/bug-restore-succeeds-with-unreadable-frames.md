# A restore succeeded while saved frames still read 503

**Found by** a developer model, as an intermittent test failure. With three clusters on two cores, it showed in 1 of 18 runs.

**Cause.** `site restore` waited only for readiness and for no uncertain frames. All three replicas lacked about 190 frames, yet each reported none as uncertain.
That count relies on what the peers last announced, and a replica announces a deleted history file's frames until it has tried to read them; this explanation comes from reading the code.

**Fix.** The command also waits until at least one replica of each sector lacks no frame.

**Cost.** If every copy lacks a different part, the command waits for their exchange. After its timeout it exits 1, and can be repeated.

**Test.** `test_restore_waits_for_a_former_member_that_is_still_retiring` now also hides the count of uncertain frames.
