# Retention means "at least"

**Problem.** We had promised that no replica serves a frame after another has called it expired. Nobody needs that, and a replica without peers cannot know it.
The attempt took a boot ID, the kernel's NTP state, an expiry in the host record, a wait after each start, and eight methods that estimated what the peers might have served.
It still had three known issues (`lower_retention`, `expires`, `expiry_boundary`), and caused a fourth: after a reboot without NTP, a lone survivor answered 503 for its whole history (`lone_reboot`).

**Decision.** Each replica expires a frame when it knows that a full period of served frames follows it, or that a peer has expired it. A read compares one number.

| Kept | Why |
|---|---|
| Age is counted in served frames, without those that a forward step skips. | Otherwise a wrong clock deletes history. |
| A longer period applies before its epoch, and a shorter one only if two members have it. | Otherwise an old site file does. |
| An expired frame counts as decided, and that is durable before any deletion. | Otherwise it could get a second outcome. |

**Costs.** A replica that is cut off serves expired frames until it reconnects, and a restore brings them back until they expire again. Connected replicas differ by under a second.

`Learner` also stored history, streamed decisions, saved epochs and expired frames. Those jobs are now `HistoryWriter`, `DecisionStream`, `EpochLog` and `Retention`.

Two reproductions on real processes had demanded the old promise. They now demand an identical result or HTTP 410 at first, and only 410 later.
A lone replica served all 100 expired frames unchanged, and none 5 s after its peers had started. After a restore, each of 284 was unchanged or expired, and all were expired 35 s later.
