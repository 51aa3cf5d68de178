# A restart without a witness, as a move begins, stops a sector for 20 s

**Open. Found by** a tester model, on real processes, in 4 of 20 upgrades from 0.1.0.

**Symptom.** All nodes stop within about 0.4 s of the first revision of `replace-node`. After their restart, the sector decides no
frame for 20 s, and then resumes by itself. The one run that reread the history had lost no result.

**Cause.** The sealed frame falls into the outage, so it is decided only with a witness or after the witness timeout. Later frames
need it decided, or joint rounds. `Proposer._find_voters` chooses those only if the sealed frame has no quorum, and here it has one.

The finder suspected that a seal of 0.1.0 names no members. In virtual time, seals with members stall at the same stop times.
The upgrade matters because it has no witness: no host records, and no pole that reports its last grant. A power failure of all
nodes and poles has none either.

**No fix was attempted.** Joint rounds could also pass a sealed frame that awaits a witness. That changes a register rule, and does
not help a seal without members.

**Test.** `test_restart_during_a_move_without_a_witness_resumes_at_once`, an expected failure. With 1 s of downtime, outcomes pause for
20.6 s, and for at most 1.3 s if the poles report or the move has finished.
