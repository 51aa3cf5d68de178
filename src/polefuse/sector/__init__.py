"""One sector replica: ingest, the frame pipeline and grants, composed with replication.

One frame
---------

From capture | Step
- about -250 ms: The frame's plan is decided with the outcome three frames earlier. One receiver
  sends its grants.
- about -150 ms: Another receiver sends the frame grants again, in the same datagram as the next
  frame's if both fit.
- 0 ms: Each pole selects and encodes its tokens, and sends them at the offsets in its grant. A
  grant that arrives later is used until 120 ms.
- The time that the plan names, about 33 ms with `compact`: Each replica authenticates what it has
  received, and relays it to the frame's owner. This is a batch.
- After the batch: The owner closes the frame if it is nearly complete, then fuses, plans and
  proposes. Later uploads reach only the planner, and their tokens are never decoded.
- Until 120 ms: Otherwise the owner asks for another batch every 10 ms. It stops earlier if its
  recent commits would otherwise end after 230 ms.
- About 40 ms after the last batch: If the frame is undecided, a standby takes over. It seeds its
  slots from the newest decided outcome, and fuses its own uploads and those of the other standby.

Grants
------

A grant has a byte limit. It names the tokens that get a rate of their own, and allows a number of
wildcards, which are further tokens that the pole chooses and sends at one common rate.

A flag in the grants of a pole over 60 m from its centre selects the long-range code, which replaces
the bundle's fitted cells of the range with uniform ones up to 250 m. Agents of protocol 3 and
bundles with the `dense` objective lack it.

The plan of frame `g` holds two sets of grants.

- Used. Frame grants: When the budget binds, and for poles without a window. Window grants: When an
  equal share holds enough tokens, or while shedding load.
- Frames. Frame grants: `g`. Window grants: From the end of that cohort's previous window to `g +
  8`, or to `g + 5` if the owner may soon need another plan.
- Poles. Frame grants: Those that no window covers in `g`. Window grants: The cohort of rows
  congruent to `g` modulo 5.
- Bytes. Frame grants: What hellos and windows leave of the budget. Window grants: At most an equal
  share of the budget per pole.
- Against loss. Frame grants: Sent twice. Window grants: Sent again with the next window, and twice
  more by whichever replica receives an upload that reports it missing.

The five windows that cover a frame therefore have no pole in common, and fit its budget whoever
proposed them. A proposer that has not learned one of their decisions counts that window as fully
granted. No window crosses the start of an epoch.

A change of plan takes up to eight frames longer to reach a pole that holds a window. A change of
receivers does not, because they are not part of the grant: the next two plans send every window
again. The `grants` record of a run has one row for each frame of a window, including the frames
that its hint tells the pole to skip.

While commits stall, the decided windows keep all poles uploading for 0.7 s, and a fifth fewer in
each of the next four frames. Replicas accept those uploads without the frames' plans. The owner
fuses each frame that its own undecided proposals assign to it, and commits the results when the
stall ends. With short windows, uploads end 0.3 s sooner. With only frame grants, they end after
three frames.

Routing
-------

The site file's `routing` key selects the receivers, the replicas to which uploads go. Datagrams
rotate over them by pole, frame and ordinal, and a repeat goes to another receiver than its
original.

Value:
- `pair` (default). Receivers: The owner and one standby. All three replicas if the budget grants
  under 70% of the poles. When the primary dies: Half of the uploads are lost for three frames.
- `spread`. Receivers: All three replicas, which takes a second relay per frame. When the primary
  dies: A third is lost.
- `owner`. Receivers: The owner, without any relay. When the primary dies: All are lost, and the
  sector abstains.

While a member is unreachable or does not vote yet, every quorum needs the owner, so it is the only
receiver.

A receiver is excluded once it has delivered nothing in two frames and six uploads, or in one frame
if it was the owner and was taken over. It returns with the first hello that it relays after 2 s.
Late relays exclude a receiver only while no other is excluded. An owner that receives nothing
through any replica names another owner. All of this applies to each radio sector of a shard.
"""
