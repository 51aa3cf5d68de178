# A result read 410 although the third disk had written it

**Found by** compound schedule 556001359, one of 12,000, after saturated workers were added to the schedules. It was never shown on real processes.

Nodes 0 and 1 saved the proofs of a frame at 7.51 s, and node 2 synced it to a history file at 7.68 s. Node 2 was then paused, and all three lost power. Node 1 returned with an older snapshot, and node 0 was destroyed.

**Cause.** A replica knew its history only from the manifest, which follows a write. Its search of the local files starts at the first missing frame, and ended there, one frame too early.
A round then declared the frame lost, and node 2 answered from that cached loss. Once the loss was stored, a read would have found the result, but nothing told the peers to copy it before that read or the scrubber, days later.

**Fix.** At a start, the replica reads the indexes that cover frames which its manifest lacks. It answers reads of those frames from its files, ends a cached loss before them, and does not list them as lost, so its peers copy them.
`import-volume` left the same results behind without a word, and now takes them, up to an undecided seal.

| Rejected | Why |
|---|---|
| Count the frames as stored | An entry omits the epoch that its frame decided. If the vote log lacks it too, knowing the frame would release its seal. |
| Report them in promises | A change of protocol, for an outcome that already takes precedence over a loss. |
| Excuse it in the checker, as beyond one lost disk | The bytes were on a disk. |

**Cost.** One listing of the directory and usually one index for each replica at a start. No format changes.

**Tests.** `test_result_that_only_the_third_disk_holds_is_recovered`, `test_result_that_no_manifest_lists_is_served_and_copied` and `test_import_source_has_the_results_that_no_manifest_lists`.
