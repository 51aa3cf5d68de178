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

## Detector modes, and one state machine

The adapter's timing lived in asyncio tasks, so it could not run against a simulated corridor in virtual time. `ControllerSession` now takes results, datagrams and
the time, and returns datagrams. A failover scenario of 20 s takes about 0.1 s in it.

Advance calls and dilemma-zone extension were first planned as modes. Both are presence zones that select vehicles by their arrival time, and a queue
detector is one with a maximum speed, so there are only two modes. A phase hold would extend a green too, but a dead adapter would leave it set.

Zones from the map created three new ways to fail unsafely:

- An adapter that starts while no node answers would not know which detectors to call. It keeps a copy of the map on disk.
- A group that leaves the map would keep its last calls, since the other writes restart the backup timer. It is written as zero until that is accepted.
- One mistyped detector number would make the controller refuse the whole request, at once and without a restart. New groups go into a request of their own.

The SDSM radius of a pedestrian was first written in centimetres, like a vehicle's size. J2735's definition says decimetres.

## Measurements at 8e5d2e8b or earlier, from the manual

### Cost

| Controller | Share of a core |
|---|---|
| Three zones in its file | 0.41 to 0.49% |
| The twelve zones of `examples/map.geojson`, and priority | 0.61 to 0.72% |
| The same with `--log` | 1.09 to 1.17% |

These are three or more runs with 30 mock controllers on one intersection's results, on two cores that also ran the cluster.
One process had written to 200 mock controllers after 2.4 s, and to 2,000 after 8.2 s in 157 MB. With 2,000 it placed only fail-safe calls, so such a site needs `--shard`.
`polefuse mqtt` took 3% of a core for one intersection, and 12% for ten.

### Controllers

`python -m benchmarks.controllers` drives 200 mock NTCIP controllers from one process, with a standby. In
two runs, the primary used 87% of a core and 99 MB. After it was killed, the standby had
written to every controller within 0.61 s.
