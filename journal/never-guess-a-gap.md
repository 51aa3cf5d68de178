# A gap without two witnesses is lost

**Problem.** After unmarked snapshots of several machines, delivered results reread as `outage`, or as a proposal that had lost a takeover.
[Poles and kernels as witnesses](snapshot-witnesses.md) had narrowed that, and each later failure had got a rule of its own: tolerances,
remembered frames, rollback records, withheld ranges. Of 2,000 compound schedules from seed 41000000, 11 still failed.
Every such rule guesses, because some rollback leaves exactly the state of a true outage.

**Decision.** Only a process that has run since before a frame is a witness of it. With fewer than two among its promises, a round proposes
a value that the votes prove, or else that the frame is lost. Promises carry that fact, where heartbeats had, so it belongs to the votes that were counted.
`witnesses.py` and `rollbacks.py` are gone, with their waits of 2, 3 and 20 s.

Deleting the other witnesses was not enough. `spec/models/witnesses.pml` shows that each of these is needed too:

| Rule | Without it |
|---|---|
| The fence covers the start of the process. | Two rolled-back members lower each other's fences, and form a quorum. |
| A member that is no witness accepts only from a round in which its process has promised. | The owner's retransmission reaches two rolled-back members, and three fenced votes decide the value that had lost. |
| Only the votes of witnesses prove a value. | A vote that was cast after a forgotten promise completes a false majority. |

## The last result

A lone vote is either a proposal that lost, or all that remains of a delivered result after one disk was lost.

| Option | Outcome |
|---|---|
| Declare every lone vote lost | A power failure that costs a disk loses the last result in two cases of three. |
| **Let the proposer accept first, and say so in its `Accept`** | Chosen. Any later round with two witnesses meets the proposer or the other voter, so that voter's record is a proof by itself. It needs no write or message. Only the proposer's own lone vote is lost, which is one case of three. |
| Adopt a lone vote if exactly one disk is known to be lost | It loses nothing that was readable before, and unmarked snapshots alone could not change an outcome. But an empty disk beside an unmarked snapshot from just before a takeover yields the losing proposal. Rejected, because it is a guess. Not built. |
| Let the proposer write only after its peer has acknowledged the `Accept` | Both records would be proofs. The voter would learn the value one round trip later, which [has broken](bug-restore-loses-newest-results.md) the failover at 60 ms, and the owner would wake once more per frame. [Built later](proposer-writes-last.md) for near members. |

**Costs.** That result was readable before. The fault matrix has the case as `three-power-losses-one-stale`, whose report called it a violation of P3.
`check_rereads` now allows HTTP 410 for the frames of the 250 ms before overlapping kills of two members, of which one loses data, and the report counts them.
The gap of every restart of two members reads as lost, where most had read as `outage`.

A volume that was not mounted after a power failure is such a lost disk for a while. When it returns, its proven vote replaces the loss on all members.

## Wrong guesses

- We first counted no disk with a known loss as a witness. Its process has seen everything since its start, and frames were lost needlessly until its confirmation.
  Only a damaged record disqualifies a running process.
- We first let the highest ballot win even if its value was a loss. A disk that returned during that round then had its proven vote overwritten.
- The start of a process was measured by the lowest offset that its clock had had. A start with slow clocks then claimed to have witnessed the gap. It uses the current offset.

## Checkers

`check_read_statuses` had refused every lost frame before a restore. `check_lost_frames` now allows one only after restarts of two nodes, and a delivered result only if
no disk has kept it other than as a proposer's own newest vote. It also applies to restores, and so replaces `check_newest_losses`.
Its first version was too strict in seed 42001570: an owner and a standby had each accepted the value in their own round, and the lost disk held the only proof.
It was also too loose, as a tester model showed with a forged read: it ignored history files, so it excused an old result after two rebuilds in turn.
`check_unaccepted_losses` keeps the wait for a restore where both disks are known to be lost. Traceless rollbacks pass every checker on the whole trace, so
`check_erased_results` is gone. `check_losses` gives a volume that returns 4 s to replace a loss.

The witness rule hides six planted faults in the fence and in the detection of copies, which now cause lost frames instead of wrong ones. Their tests switch it off.

## The host record

A store to its memory mapping blocked the event loop while that volume was frozen. We had assumed that each vote must wait for the record.
No outcome depends on it any more, so a thread writes it 200 ms later. That costs at most five wake-ups a second for each replica.

## Results

Failed schedules of 2,000, from `python -m polefuse.simulation.schedules run --kind KIND --count 2000 --first-seed SEED`:

| Code | First seed | `accident` | `compound` | `register` |
|---|---|---|---|---|
| Before, with the old checkers | 41000000 | 0 | 11 | 8 |
| With the witness rule | 42000000 | 0 | 0 | 1, the checker's error above |
| 567753b7, with the stricter `check_lost_frames` | 43000000 | 0 | 0 | 0 |

The rows are not one experiment: the contract and its checkers changed too, and so did [the plans' settings](plans-name-their-settings.md).

14 earlier reproductions of storage, history and backup bugs held on real processes at a9862e25. Their restores got `--keep-credentials`, and two were [adapted to the new retention](retention-at-least.md).
The one that starts release 0.1.0 first timed out in that release's start on a busy host, and held when repeated on later code.
