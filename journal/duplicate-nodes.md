# Two processes with one node's identity

## The problem

The safety argument takes a start for proof that the node's earlier process has ended. A copied server, or a replacement for one that only seems dead, breaks that: see [the bug](bug-two-processes-of-one-node.md).
Call the original A and the second process B. Both are node 0.

## What was chosen

| Case | Rule |
|---|---|
| B's disk is empty, or is recognized as a copy. | Every other member that is not destroyed must hold its confirmation before B gets a fence. Any quorum with A then contains a member that knows of B. |
| A hears of that confirmation. | It fences all frames, and needs a new confirmation itself. Before, it only stopped answering reads. |
| B connects to a peer that has a link to A. | The greetings carry a random process ID. The peer refuses B, and names its address after 2.5 s, which is longer than the link of a dead process lasts. |
| A and B each reach one peer first, as after a peer's restart. | A refused process drops its other links, well within the 1.3 s for which one peer's report fences it. The process at the configured address displaces the other. |
| A returns after a peer has admitted B. | The peer takes no message from it and tells it to restart, so that it gets a fence above B's votes. |
| That peer had served with B alone. | It logs `history_may_have_forked`, and `status` gives the period until the peer restarts. |

## What no node can prevent

Let B be a block-level image of A, host directory included, and let a partition separate {A, 1} from {B, 2}.
Node 2 sees node 1 fall silent, and node 0 restart with its own disk. It receives the same bytes if node 1 has died and node 0 has really restarted. The guarantees require it to serve in that run, as after a power failure that one server does not survive.
Nodes A and 1 see only that node 2 is gone, which is a single fault, so they must serve too. The poles decide it only [where they reach both sides](#the-poles-where-they-reach-both-sides).

So either every restart waits for both peers, or this case forks. The first would turn any restart during another node's repair into a stop that needs an operator, and was not taken.
The fork is reported when A reaches node 2 again, if node 2's worker has run throughout. The report says "may", because node 2 does not know whether the other side served, and no outcomes are compared.

On real nodes, with a copy of A's ext4 image, 12 of 50 frames had two outcomes, and `status` named the second process and the period. With an empty disk and with `cp -a`, 18 to 41 of 50 fell to 0.

### No fix keeps the fault model

Assume that a process acts only on its disks, its clock, its machine's identifiers and the messages that it receives, and compare three runs that are equal until time t.

| Run | From t on | What is promised |
|---|---|---|
| 1 | Node 2 is cut off. | A and 1 decide every frame (P1). |
| 2 | Nodes 0 and 1 lose power. Node 0 starts again, and 1 does not. | 0 and 2 resume ("once two run"). |
| 3 | Node 2 is cut off, and B starts beside it from an image of A at t. | One outcome per frame (P2). |

In run 3, A and 1 have the inputs of run 1, and B and 2 those of run 2. So both pairs decide, without a message between them, and the poles reach only one pair. One of the three promises must go, for any protocol.
A hypervisor that restarts a seemingly dead machine keeps its address, MAC address and UUID, so recording those would not help in the likeliest case.

| Attempt | Result |
|---|---|
| Give up run 2: only both peers can lower a restarted node's fence. It is one line in `Fence.add_report`. | `across_a_partition` passes. 18 of the 63 tests of recovery and duplicates fail: all 16 in which two nodes resume after a power failure, the replacement of a destroyed member during which a survivor restarts, and one with a stale replica. |
| Dynamic voting: two nodes record that the third is out, and only they may then resume alone. Not built. | It would keep a restart during a repair, but still gives up run 2, in which nothing was recorded. |
| A lease from a fourth party, or fencing by the hypervisor. Not built. | It works, since it changes the assumption. The site has no such party, and it would be one more thing to fail. |

The first attempt trades a fault that needs an image, a partition and a start of that image for a stop after every power failure that kills one server. It was not kept.

### The poles, where they reach both sides

The argument above needs poles that reach only one pair. We had left it at "the poles are no arbiter", but a partition between two buildings usually leaves the radio intact. And no new message is needed:
a pole sends its hellos to all three replicas in turn, and each says whether it is spending grants. In run 2 the grants end 1.1 s after the last decision. In run 3 they continue.

Node 2 now ignores a process that has decided nothing above its fence, while the latest hellos of two poles report grants that neither of them can explain. Ignoring a peer is a partition, so it is safe.

| Option | Why not, or why |
|---|---|
| Let B wait for the poles | B may have another address, so no pole reaches it. Node 2 always has its own. |
| Wait for a hello that rules out the other side | Without poles, two nodes would never resume. |
| One pole's word | A stolen pole could then stop a sector whenever one node is down and another restarts. |
| A machine identity in the host record | The DMI UUID needs root, and `/etc/machine-id` is part of the image. A MAC address changes whenever a container restarts, which would cost run 2, and stays when a hypervisor restarts a machine that only seems dead. |
| **Two poles' latest hellos, for 20 s** | Chosen. |

**Cost.** One dictionary update per hello. If node 2 was cut off, the other two then fail, and one returns with an older disk, service waits until all poles but one have sent it another hello. That takes about 3 s without loss, and at most 20 s.

**What remains.** Poles that do not reach node 2, and an image that serves before two of them have reported: 1.8 s after the partition plus their hellos, which reach one replica every 6 to 15 s each.
On real nodes with a copy of the ext4 image, 16 of 50 frames had two outcomes before, and none after. `tests/sector/test_duplicate_images.py` forks without the rule, with real pole agents. `across_a_partition` has no poles, and still fails.

## Options that lost

A first version also made a joining node wait for all members. That gained nothing, since a move waits for them anyway, and `status` then suggested a restore for a new node. The others were not built.

| Option | Why not |
|---|---|
| Accept a node only from its configured address. | Servers behind NAT, or with several addresses, connect from other ones. The address only breaks ties. |
| Refuse a second connection without a process ID. | A process that reconnects after a lost reset would wait for its own dead link, and a returning process would go unnoticed. |
| Let a node that has kept running wait for the third if A's link timed out instead of being closed. | A loss of power looks the same, so two of three nodes would no longer resume after one. |
| Let heartbeats list the incarnation that each member hears. | It takes both processes out of service, and delays every ordinary restart. |

## Cost

A node with an empty or copied disk no longer serves while a second node of the sector is down. That is a double fault. Before, two nodes resumed if the group's clock was confirmed.
Now the sector waits for the third, for `site restore --without`, or for `replace-node --destroyed`, and `status` says so. A single fault costs nothing.

Three tests expected that service and now expect the wait. Three scripted schedules, the tests of forgotten epochs, and the planted faults, reach other safeguards through an empty disk beside one peer.
They run unchanged with this rule switched off, since a rollback that leaves no trace still reaches those safeguards.

The greeting grows from 15 to 32 bytes and is answered, so a new link takes one more round trip. It is part of peer protocol 5.
