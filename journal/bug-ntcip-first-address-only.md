# The NTCIP adapter writes only to a name's first address

**Found by** a model that read the code, and confirmed by the test below.

**Symptom.** A controller that answered only at its name's second address never got a call.

**Cause.** UDP has no connection whose failure would select the next address, and the link always took the first.

**Fix.** The link keeps an address while it answers. It takes the next after 2 s of unanswered writes, or if it cannot open a socket.

**Cost.** Up to 2.5 s for each silent address, also when a standby first takes over.

**Test.** `test_writes_reach_a_controller_at_its_second_address`.

**ntcip-standby-leaves-working-address.** A tester model of that fix cut a standby's network for 1.5 s. Its link moved to a dead address and stayed there, so the next takeover took 3 s.
The address that answered last now gets every write while another is tried, which costs a second datagram (`test_address_that_has_answered_gets_writes_while_another_is_tried`).
