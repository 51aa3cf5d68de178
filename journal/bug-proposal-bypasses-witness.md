# A takeover's proposal bypasses the witnesses

**Found by** compound schedule 84004605, which we had first counted as K3.

**Symptom.** All machines returned to unmarked snapshots within 0.1 s, and a delivered frame got a second outcome.

**Cause.** A standby starts its fusion before phase 1 ends. A round took that proposal whenever it was between its phases, also while it waited for a witness, had found
a value without a majority, or had found the frame damaged.

**Fix.** A round takes a late proposal only if its phase 1 has asked for one.

**Test.** That seed, in `test_unmarked_snapshots_give_no_frame_another_outcome`.
