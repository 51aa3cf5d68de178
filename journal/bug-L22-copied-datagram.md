# A copied datagram diverts a pole's grants (L22)

**Found by** a model that read the manual's caveats.

**Cause.** A replica kept one address per pole, that of the first copy of its newest datagram. It also answered one hello per frame, so a
copy that arrived first took the reply, and a booting pole never verified its clock.

**Fix.** A replica keeps up to four addresses, and sends grants to all. An authentic duplicate keeps its address alive, and an address
expires after eight new datagrams from others. A duplicate adds its address if it says that the pole lacks grants, and hellos are answered per address.
Waiting before a switch was rejected on paper: it delays every real NAT rebinding, and one lost original still diverts the grants.

**Cost.** After a change of address, grants also go to the old one for eight datagrams. Copies can multiply a pole's downlink by four.

**Still open.** Copies from four or more addresses can fill the table before a pole's new address has entered it. Every bounded
table has this limit, since a pole behind a NAT cannot authenticate its address. `many_addresses` in `tests/known_issues/test_uplink.py` shows it.

**Failed attempt.** Recording a hello's address before the decision to answer it passes that test. It was dropped: with one more copy after
each original, none of 8 poles attached, and a replay from any number of addresses would be answered.

**Design, not built.** A reply carries a keyed hash of its destination address, and the pole's next hello repeats it. That proves that the address
delivers, so it can be kept against copies. Hellos would grow, which raises every site's lowest budget, and replies to unproven addresses need their own limit.

**Tests.** `tests/sector/test_uplink_security.py`. The expected failure demanded that the copier gets no grant, which it cannot read anyway.
Its replacement demands that the pole gets every grant, and that all outcomes equal those of a run without copies.
