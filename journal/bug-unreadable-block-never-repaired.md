# unreadable-block-never-repaired

**Found by** a tester model, who flipped a bit under btrfs, which reports it as EIO.

**Symptom.** The frames were answered from a peer, but never counted or copied again. The same flip in
the older vote file kept the replica from starting.

**Cause.** Only a read that returned nothing counted as damage. Nothing looked at a read's error.

**Fix.** A read that fails with a damage error is repeated block by block, and an unreadable block reads as
`0xff` bytes. The checksums then find it in records, indexes, headers, vote files and `identity` alike. A
short read is continued, because it would hide the rest of an index. Other errors show as a disk error.

An error may be temporary, and may hit all nodes at once, so nothing is destroyed on its word:

- A replica that can read neither vote file reports that and retries, instead of starting as empty.
- A file is moved to new blocks only if an append fails on its unreadable last block, and only if the bad
  blocks still fail after the copy has been synced. Our first design rewrote every file with a bad
  block, which would have erased a segment during a 10 s outage of reads.

**Cost.** A bad block in an index or a header stays until its segment expires, and is tried on each read.

**Test.** `tests/replication/test_unreadable_blocks.py`.
