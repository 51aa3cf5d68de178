# A restart without a witness, as a move begins, stops a sector for 20 s

**Found by** a tester model, on real processes, in 4 of 20 upgrades from 0.1.0.

**Symptom.** All nodes stop within about 0.4 s of the first revision of `replace-node`. After their restart, the sector decides no
frame for 20 s, and then resumes by itself. The one run that reread the history had lost no result.

**Cause.** The sealed frame falls into the outage, so it is decided only with a witness or after the witness timeout. Later frames
need it decided, or joint rounds. `Proposer._find_voters` chooses those only if the sealed frame has no quorum, and here it has one.

The finder suspected that a seal of 0.1.0 names no members. In virtual time, seals with members stall at the same stop times.
The upgrade matters because it has no witness: no host records, and no pole that reports its last grant. A power failure of all
nodes and poles has none either.

The model that fixed it found that running poles were no witness either: a replica passed on their reports only after its first decision.
After a power failure of the nodes alone, the sector stalled too, and the whole outage read as lost.

**Fix.** Hellos count as reports from the start. A sealed frame has a round of its own, and waits 3 s instead of 20 s for a witness if it has no vote and nothing shows that it
was served. Only the value that a round is free to choose changes, so the models do not.

**Rejected.** Joint rounds could pass a frame that awaits a witness. They do not help a seal without members, and each restart that
then adopted the sealed value would [learn its epoch late](bug-epoch-learned-late.md).

**Cost.** The sealed frame reads as lost if the first witness reports after 3 to 20 s. With 1 s of downtime and no witness, results pause for
up to 6.2 s instead of 20.6 s (40 stop times). A sealed frame with a single vote still waits 20 s, since that may be a delivered result.

**Tests.** `test_restart_during_a_move_without_a_witness_resumes_within_seconds` in `tests/replication/test_site_changes.py`, and
`test_poles_confirm_an_outage_that_begins_with_a_sealed_frame` in `tests/sector/test_snapshots.py`.
