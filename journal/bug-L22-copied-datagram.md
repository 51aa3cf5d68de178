# A copied datagram diverts a pole's grants (L22)

**Found by** a model that read the manual's caveats.

**Cause.** A replica kept one address per pole, that of the first copy of its newest datagram. It also answered one hello per frame, so a
copy that arrived first took the reply, and a booting pole never verified its clock.

**Fix.** A replica keeps up to four addresses, and sends grants to all. An authentic duplicate keeps its address alive, and an address
expires after eight new datagrams from others. A duplicate adds its address if it says that the pole lacks grants, and hellos are answered per address.
Waiting before a switch was rejected on paper: it delays every real NAT rebinding, and one lost original still diverts the grants.

**Cost.** After a change of address, grants also go to the old one for eight datagrams. Copies can multiply a pole's downlink by four.

**What that left open (K52).** Copies from four or more addresses could fill the table, and take all replies, before a booting pole's address had entered it.

**Failed attempt.** Recording a hello's address before the decision to answer it passes that test. It was dropped: with one more copy after
each original, none of 8 poles attached, and a replay from any number of addresses would be answered.

**Fix of K52.** We had rejected a proof of the address, because it seemed to need longer hellos and a limit on the replies to unproven addresses. Neither is so. Three bytes of a hello were unused,
and a challenge needs no limit if it is shorter than the hello that causes it: 19 bytes against 37. A replica sends one only while four addresses claim the pole, so ordinary sites see none.
The proof is a keyed hash of the address and the boot, so replicas keep no state for it. The pole repeats it in its hellos to that node. A proven address always gets its reply, and goes first in the table.
With 8 copies before each datagram and 0, 1 or 8 after it, all 8 poles attach, against none before.

**Cost.** Pole protocol 7, and one more round of hellos for a pole under such an attack. Whoever can send to the pole can still replace its proof with that of another address, or just flood its radio.

**Tests.** `tests/sector/test_uplink_security.py`. The expected failure demanded that the copier gets no grant, which it cannot read anyway.
Its replacement demands that the pole gets every grant, and that all outcomes equal those of a run without copies.
