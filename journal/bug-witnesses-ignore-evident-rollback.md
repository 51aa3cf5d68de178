# Witnesses confirmed an outage beside evidence of a rollback

**Found by** a model that traced the failing compound schedules from seed 0, which had all been counted as `unmarked_snapshots`. None was shown on real processes.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 225 | A delivered frame reread as the proposal that had lost. | The poles confirmed the outage after the last served frame, so a lone vote was adopted. Its neighbours were remembered as served and had no vote at all, which proves that several disks were rolled back. | While such a frame is undecided, only two processes can confirm a lone vote. |
| 639, 1671, 2601 | Up to 16 delivered frames reread as `outage`. | A vote on a later frame counted as the resumption of service, which hid the poles' later grants. A report on an interruption of one frame then confirmed the next 2 s by its tolerance. | The tolerance applies only to a gap that lasts until the present processes. An earlier gap needs a report from after it. |
| 579 | A replica was ready for 0.6 s while all its reads failed. | A delayed heartbeat told it that another disk had run in its place, and readiness ignored that. | An unconfirmed replica is not ready. |

The first two change only the value that a round proposes where the witnesses already chose it, so the Spin models stay as they are.

**Cost.** Those frames read as lost, 20 s after the restart.

**Still open.** Of 2,000 traceless rollbacks from seed 3, nine change an outcome, as they did before. In eight, all machines are back within 1 s. In seed 8193, two return to
older snapshots, and the third was cut off for the last 0.4 s, so its losing proposals are adopted. [A later fix](bug-peers-forget-rolled-back-writes.md) covers it.

**Tests.** Those seeds, in `tests/replication/test_lost_votes.py`.
