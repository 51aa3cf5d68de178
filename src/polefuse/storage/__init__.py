"""A replica's files: the vote log, the history segments and the requests that access them.

A node keeps one directory for each sector replica. Every file starts with a header that names its
site, sector, node and history, and the CRC-32 of every record covers the first three. A replica
refuses misplaced files, and those of a later format.

This is storage format 4. Formats 2 and 3 differ only in their vote records, which format 2 does not
pad. The files of format 1, from version 0.1.0, have no header and stay as they are. On its first
start a replica checks that their vote log is that of its site and sector, and lists them. It
accepts no other file of that format afterwards.

File | Content
- `identity`: The list of format 1 files. Its change time tells the directory from a copy, unless
  its inode is the same and the host record is current, as after `chown`. A recognized snapshot
  rewrites it, to differ from its original.
- `generation`: The site's generation, which only a restore changes. It is absent or empty in the
  initial one. A node runs no replica while a directory with a history names another one.
- `votes-0.data`, `votes-1.data`: Recent votes with their plans, the epochs, and the lists of stored
  frames, lost frames and decided votes. They alternate every 8 to 10 s, and are overwritten in
  place with `O_DSYNC`: through Linux AIO where the file system has direct I/O, and otherwise by a
  thread. Each write starts in a new block of 4 KiB, so a torn write damages no earlier vote.
- `history-FRAME.data`, `.index`: One segment: the outcomes of 4,096 frames (7 minutes), each stored
  once. Appended to every 8 to 10 s, every 2 s by the replica that does not vote, and every second
  after a restart. Until then a result is in two vote logs.
- `copy-*.partial`: A segment that is being copied. After a crash, the next copy deletes these
  files.
- `outages.data`, `.index`: One record for each outage or lost range.

The node's `lock` file, beside these directories, holds the frame until which the node has run, by
the group clock. One of the workers writes it every 200 ms. The supervisor marks it as final when it
exits. If the node is killed, a detached process that waits for the lock does that. A restarted node
counts on from it, and only a ready replica's clock lowers it. `polefuse backup` uses it to tell
what a stopped node lacks.

A vote stays in the vote file until its frame is fsynced in the history. Start-up reads only the
identity and vote files, and the indexes of the frames that the vote files do not list. Never delete
single files; to rebuild a replica, stop the node and empty its data directory.

Reads
-----

A read returns stored bytes. A replica that lacks the frame, or whose disk has not answered after
100 ms, asks its peers. If none has it within 2 s, the answer is "cannot tell yet" (HTTP 503), never
"missing".

Repair
------

Condition | Behaviour
- Missing history: Copied from the peers, oldest first. The replica serves meanwhile.
- Corrupt or torn record, or a block that the disk cannot read: Counted, answered from a peer and
  copied again. A scrubber reads up to 64 stored frames a second, so it covers 30 days of history in
  about 5 days. A frame that is corrupt on all three disks reads as 503.
- Frames that are stored as lost, and that a peer has: Copied from that peer. An outcome takes
  precedence over a record of loss.
- Stalled disk: The other two nodes commit. The status shows a disk error after 1 s.
- Full disk: History stops growing 256 MiB before the disk is full, or 5% on a small disk. The
  replica then stops voting and reports the error. It keeps serving reads and deleting expired
  history, and resumes when space is freed. If another program takes the last space, the next site
  or key change deletes the file `reserve` in the data directory to make room.
- Any other read error: The status shows it as a disk error. A replica that can read neither vote
  file does not start.
- The directory or a vote file is replaced while open: The replica changes nothing that it has not
  loaded. Its worker restarts, and loads the new files.
- A file is deleted while open: The next write to it fails, and its frames are copied again.
"""
