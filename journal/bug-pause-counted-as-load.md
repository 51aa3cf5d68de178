# Servers shed frames as `overload` after a pause

**Found by** a tester model on real processes (`core/overload-abstains-after-pause`). With one node down, the owner was paused for 2 s. Workers that used 6% of a core then shed up to 13 frames.

**Cause.** The load controller took the pause for a saturated interval, and the frames that it had delayed for refusals and late decisions.
[Shedding only after a lasting shortage](steal-bursts.md) had since hidden that on idle workers, so the script already held. A busy worker still shed about ten frames.

**Fix.** The interval of a pause gives no sample. A frame that could be planned only after the pause counts neither as refused nor as late, and starts no round for a backlog.

**Test.** `test_backlog_after_a_pause_sheds_no_later_frame`.

**Cost.** A real overload that begins with a pause is detected up to 300 ms later.
