"""The cellular link of one sector.

Each sector has its own radio. A datagram passes these stages in order:

1. Queue (uplink only). All poles share one link of `capacity_mbit_s`, counted in wire bytes. A
   datagram that would extend the backlog beyond 100 ms is dropped.
2. Loss. Each pole and direction has a two-state Markov chain that advances every 10 ms. It is in
   the losing state for `loss` of the time, for `burst_length` slots on average. A lost uplink
   datagram has still occupied the link.
3. NAT (downlink only). It passes only if a datagram from that pole got through to that node in the
   last 30 s.
4. Delay. `delay_ms` plus uniform jitter up to `jitter_ms`, which reorders datagrams. A spike adds
   50 to 100% of `spike_ms` in both directions and lasts 200 ms on average. Sector-wide spikes and
   each pole's own are equally frequent, and together cover `spike_fraction` of the time.

A `delay_trace` is a table of at most 64 MiB with the columns `time_ms` and `round_trip_ms`. Files
of the CICV5G data set (Zhang et al., doi:10.5281/zenodo.17475688, CC BY 4.0) are read unchanged.
Each pole loops the trace from its own random offset. The one-way delay is the round trip minus half
of the trace's shortest round trip, so both directions get the whole of every stall. Queue and loss
still apply.
"""
