# An NTCIP standby that has never written still moves to a dead address

**Found by** a tester model, on real processes.

**Symptom.** A controller's name has two addresses, and it answers at the first. The standby starts after the primary, and later loses its network for 1.5 s.
When the primary dies 8 s after that, the controller gets no write for 2.8 s, instead of 0.4 s.

**Cause.** b4b6e16 keeps only an address that has answered, and a standby that started second has never had an answer.
Its address deadline expires while it is suspended, so it moves to the dead address and stays there.

**Fix.** The link no longer selects an address without evidence. A write goes to the address that has answered within the last 2 s, or else to all.
That also covers a standby whose first address is dead, and one whose controller changed addresses while it was idle.

**Cost.** A controller with two working addresses gets each write twice until it answers. The writes are idempotent.

**Test.** `test_idle_standby_keeps_the_working_address`.
