# Failing safe towards controllers

**NTCIP.** A controller treats missing calls as an empty road. Counting abstains and running a
silence timer would need two rules, and would still accept a backlog of stale results. One rule
replaces them: occupancy is valid until `fail_safe_s` after the capture of the newest real result.
Zones test footprints instead of centres, because the centre of a 12 m bus at the stop line can lie
outside a short zone.

**SDSM.** The object list cannot be empty and there is no "blind" message, so an empty road and an
abstain look the same. A placeholder object would be a false detection; a retained status topic is
not. Truncating object IDs to 16 bits could give two present objects one ID, so the encoder assigns
its own.

## A whole city in one process

One process per controller took 85 MB each. PySNMP needed 2.39 ms of CPU time per write of three
groups, mock agent included, so the 667 heartbeats a second of 200 controllers would not fit on a core.
Encoding the one message type that we send takes 0.16 ms. The tests against Net-SNMP check that encoding.

The standby asks the primary which controllers accept its writes, rather than whether it is alive, so
it also covers a primary that has lost its route to some cabinets. If the two cannot reach each other,
both write. They compute the same calls from the same results, so that needs no election.

## Slow links to a broker

The bridge checked a result's age before writing it to the socket, where it could then wait for
seconds. On a link with a fifth of the needed rate, the median age was 2.1 s after three seconds and
still growing. The bridge now sends a batch, waits for proof that the broker has read it, and sizes the
next batch from that time. The median age on the same link is 0.33 s. QoS 1 would give the same proof,
but makes a broker store results for absent subscribers, so the proof is an `UNSUBSCRIBE` round trip.

## The cost of 200 controllers

With one vectorized Shapely query per result, the process saturated its core. A bounding-box test before
Shapely, together with uvloop, brought it to 90-98%; the two were not measured apart. About half of the
rest is the client's parsing of every object and token, which the adapter could avoid by reading the rows.
