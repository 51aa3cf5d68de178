"""Reads, repair and retention of decided outcomes.

History copy
------------

Each worker has a history process, which copies and scrubs history at the lowest CPU priority. It
fetches whole segments from the peers' history processes, over mutual TLS on the workers' peer
ports. A sector's peers take turns as the source, and one continues where the other fails or has a
corrupt record.

The source verifies every checksum, and refuses a request for another history than its own. The
receiver writes and fsyncs `copy-*.partial` files. The worker then renames them, and only afterwards
counts their frames as stored. A copy never replaces a file that holds records. A replica that has
lost only its vote files verifies the segments that it has, at the same rate, and copies what they
lack.

The rate of a history process follows the spare time of its worker, as a source and as a receiver:

Share of time that the worker spends on frames | Rate limit per worker
- 55%: 90 MB/s.
- 65%: 30 MB/s.
- 70% or more: 2 MB/s.

A worker fetches up to three segments at a time. Each has one batch of 1 MiB in flight, which is
sent at no more than 40 MB/s. The receiver writes one batch at a time, and leaves its disk idle for
30% of the time. If a connection's round trip is over 10 ms above its minimum, the source pauses for
16 times the excess, so that frames can pass on a slow link. If other programs use all of the CPU
time, the history process gets almost none.

The worker itself copies gaps that are smaller than a segment, at 1 to 32 MiB/s depending on its
spare time. It also takes over for 2 s after a failed fetch, which is logged as
`segment_not_fetched`, and while a fetch has been running for more than four minutes. If a history
process exits, its worker restarts.

Retention
---------

A frame expires once a whole retention period of served frames follows it. Outages do not count, nor
do the frames that a forward step of the clocks skips, so no wrong clock can expire anything early.
An expired frame reads as HTTP 410 and is never decided again, also if the period is raised later. A
segment is deleted once all its frames have expired and that fact is fsynced.

Each replica expires frames by itself, within a second of its peers while it is connected. One that
is cut off, or restored from a backup, serves its frames until it learns that they have expired. A
longer period applies as soon as a replica or one of its peers has the site file.
"""
