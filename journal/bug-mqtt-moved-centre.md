# mqtt-moved-centre

**Found by** a tester model: after `update-poles` moved a centre by 8 m, every SDSM of a running bridge was 8 m off.

**Cause.** The bridge read the centres once. Polling the topology would not have been enough, since a result
changes its origin some frames after the topology does, or only when a dead node returns.

**Options.**

- The centre in each outcome is exact and needs no request. It changes the stored outcome, the binary stream and the
  peer protocol, so every client of 0.2.0 would have stopped working for a rare event.
- A status of `unavailable` for some seconds around each change would have withheld right results.
- Chosen: a centre changes only with an epoch, whose first frame is decided 2 s ahead. A replica states the centres
  for the next 12 frames, and the bridge asks for the following ones before those run out.

**Cost.** About 1.4 requests per second for each sector of a bridge. If no replica answers for about a second, the status is
`unavailable`. A bridge needs nodes of 0.3.0. Stored results still do not name their centre.

**Tests.** `test_reference_position_changes_in_the_frame_in_which_the_centre_moves` and
`test_centre_moves_in_the_frame_that_replicas_announce`.
