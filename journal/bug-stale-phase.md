# A pole kept the phase of its key file after a restore

**Found by** a tester model, on real processes. A forgotten sector was added again by other commands, and got another `phase_ms`. Its poles captured 40 ms off, and a car was published 0.65 m off without a flag.

**Cause.** The agent took `phase_ms` and `hello_period` from its key file alone, because neither can change in a site that was never restored.

**Fix.** Every hello reply states both, and the agent adopts them. It uploads nothing before its first reply.
Putting the phase into the key's salt was rejected: the pole would be silent instead of right, and the keys that earlier releases issued would no longer be repeated.

In the tester's script, the car is now 0.04 m off. The script still fails, because three other sectors have got other ports.

**Cost.** 3 bytes per reply, and pole protocol 6. Nodes still accept 3 to 5, whose agents ignore the values.

**Test.** `test_pole_with_a_stale_key_file_takes_its_schedule_from_the_replicas`.

[Pole IDs are no longer reused](bug-forgotten-pole-ids-reused.md). Sector IDs, and so the ports, still are.
