"""Control of a worker's load.

Each worker has one load controller. It measures utilization, the share of the last 400 ms or so in
which work on frames was running or overdue. Time that a hypervisor, a CPU quota or another process
takes counts as far as it delays frames. The worker's own reads and surplus subscribers do not
count.

Utilization | What the worker gives up
- Up to 0.6: Nothing. Reads and surplus subscribers may fill the core up to 0.6.
- Over 0.6: Reads and surplus subscribers get 5% of the core.
- Over 0.7: History is copied at its lowest rate. Sectors whose uploads the worker receives get
  `ECONOMY` plans.
- Over 0.9: Its own sectors get `MINIMAL` plans.

A cheaper plan mode ends after utilization has been 0.12 below its threshold for 2 s. A worker that
takes over a frame acts at once as if its utilization were 35% higher. Between 0.5 and 0.7, and over
0.9, it grants short windows, so that its next plan applies sooner.

A worker runs short timers first, and then fuses the oldest frame. A fusion of over 12 ms lets the
other sectors' votes and relays run between its steps, on a saturated worker only while it can still
end within 75 ms. A frame abstains if its fusion would end after 235 ms, by the median of the
worker's recent fusions. A worker over 0.7 adds the second longest of its last five commits, and a
new owner's first fusion counts three times. A burst of steal time sheds only such frames.

An overload starts once a saturated worker has refused a frame or had a queue of 50 ms in 6 of 11
frame periods, after 4 late decisions in a row, or with a round for a backlog. Neither a pause nor
the frames that it delays count. The worker then estimates which share of the frames fits, from its
utilization, its queue and the frames that it has fused, and spreads that share evenly over its
sectors and over time. The other frames are shed: they abstain with `overload`. Plans act a second
later, so they grant uploads for more frames, and for at least half unless none fits.

A fusion must now end by 145 ms, which leaves time for a takeover, or start by 80 ms. It does not
start while a peer has just fallen silent, if it would hold the votes on the previous frame too
long, or if a sector that has waited longer would lose its frame. The worker receives its sectors'
uploads without a standby, which takes over at 180 ms, or from a silent owner. Reads get 1% of the
core. The metrics `economy_frames_total` and `overload_frames_total` count cheaper plans and frames
during an overload.

A shed frame is proposed together with the frame before it, up to 90 ms before its own capture, so
the two share each message and durable write. Nobody can read it before its capture. It is published
with the next frame, or at 190 ms.

A saturated worker neither takes over from a peer nor asks for a third vote while that peer is still
sending, on any sector. On a busy worker, a peer counts as failed once it has been silent for twice
its usual interval, and at least 50 ms.

A worker lacks CPU time if it is over 0.7 for two frame periods, and got no CPU time during 0.3 of
them. If the other two members are ready and lack none, they avoid it as if it had failed: it owns
no frame, receives no upload and is not asked to vote. That ends 2 s after it last measures such a
loss, and its sectors return after a back-off. With only one other ready member, it must vote. If it
loses about half of its time, it needs relief: even a busy peer then fuses its frames, for 4 s, or
up to 16 s if that recurs. In both cases routes name it, so that subscribers leave it.
"""
