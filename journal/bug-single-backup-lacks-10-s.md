# single-backup-lacks-10-s

**Found by** a tester model, who restored a site from the backup of the replica that does not vote.

**Symptom.** The last 7 s of results were lost; the manual promises 3 s.

**Cause.** That replica held its decisions only in memory until the history write before each checkpoint.

**Fix.** A replica writes its history after 1.5 s if it holds a result that its vote log lacks. With the
wait for periodic work and for the manifest, a result is listed within 2.7 s. Letting `polefuse backup` wait
for the next write would have cost no I/O, but does not help a node that has stopped.

**Cost.** Two fsyncs every 2 s per sector on that replica, instead of every 10 s. None is on the path of a vote.

**Test.** `tests/sector/test_saved_results.py`.
