# The NTCIP adapter writes only to a name's first address

**Found by** a model that read the code, and confirmed by the test below.

**Symptom.** A controller that answered only at its name's second address never got a call.

**Cause.** UDP has no connection whose failure would select the next address, and the link always took the first.

**Fix.** The link keeps an address while it answers. It takes the next after 2 s of unanswered writes, or if it cannot open a socket.

**Cost.** Up to 2.5 s for each silent address, also when a standby first takes over.

**Test.** `test_writes_reach_a_controller_at_its_second_address`.
