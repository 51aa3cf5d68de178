# Uploads through a stalled commit

**Problem.** A frame's plan is decided three frames earlier. When two disks stalled for 1 s, poles still held windows for up to five more
frames, but replicas dropped those uploads as ungranted, and no replica owned the frames. Six or seven frames became abstains, and the next two lacked poles.

## Options

| Option | Verdict |
|---|---|
| A pole continues its last grant until it hears otherwise | It cannot know whether the others got larger grants. An upload does not name its grant either, so a replica could decode it at the wrong rate. Not built. |
| A replica extends windows without a decision | A replica that is merely cut off would grant a pole a second time, which breaks P4 as the checkers define it. Not built. |
| Each plan fixes all standing grants eleven frames ahead | All poles upload for the whole second. But every change of plan takes 1.1 to 1.5 s. Not built. |
| Windows last three frames longer, replicas accept uploads without a plan, and the owner fuses ahead of its commits (chosen) | No change to poles or to the budget's proof. |

The eleventh frame is the limit without a change to epochs. Votes depend on an epoch from 14 frames before it, and a sealed frame needs the other six.

## Results

Two or three disks stall in virtual time, for one sector of eight poles. Each cell lists the poles fused in the frames from the start of the stall; `-` is an abstain.

| | 0.5 s | 1 s |
|---|---|---|
| Before | 8 8 8 0 4 7 8 | 8 8 8 - - - - - - - 5 7 8 |
| After | 8 8 8 8 8 8 8 | 8 8 8 8 8 8 8 7 6 4 8 8 8 |

The frames that are decided over 250 ms after their capture are still late, but they are results, and object IDs continue. On real processes with 25 intersections and a lossy radio, a stall of 1 s cost 3 abstains in the last two frames.

## What it costs

- A change of plan takes 0.3 s longer, and so do a rebooted pole's first grant and a lower budget.
- With long windows everywhere, a kill with a slowed survivor made frames take 563 ms instead of 249, because cheaper plans came too late.
  A worker therefore grants short windows while a failover could saturate it. Its poles then fall silent 0.3 s sooner in a stall.
- Frame grants, which a binding budget needs, still end after three frames. Bytes that are promised a second ahead cannot follow the traffic.
- A partition of all three nodes for 1 s gains nothing, because its rounds are retransmitted only after 1.2 s.

## What went wrong

- A pole asks for a lost window only if it holds no later one. With the longer lead it often did, so each window now repeats the previous one, in the same record if it is unchanged.
- The other members started rounds for the frames without an owner, and saved up to three as outages although the owner had their results.
  They now wait while the newest owner has a round in progress, and an owner that is named late gets one timeout to propose.
- Sending the windows of late plans removed a back-pressure that nobody had designed: in a backlog, late plans used to silence the poles. A backlogged worker withholds them again.
