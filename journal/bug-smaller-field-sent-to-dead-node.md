# With a node down, ground that a sensor had given up stayed observed

**Found by** a tester model, on real processes. With the first replica of a pole's key file killed, a detector declared a smaller field. After 10 s of `truncated`, results called the lost ground observed and empty, and a car that waited there had no call for 19 s, or over 28 s with four sensors. Now 0 s.

**Cause.** Each revision's first round of fragments went to the first replica, alive or not. The agent ended its flag as soon as it had sent two fragments, and so also before a standby had shared them with the owner.

**Fix.** The first round goes to the receivers that the pole's grants name, which are alive. Only such fragments count towards the end of the flag, the second takes another receiver if there is one, and the flag lasts 3.5 s longer, for the replicas' exchange. The protocol is unchanged.

In virtual time, with 20 seeds per row, budgets of 0.1 and 1.6 Mbit/s, and both routings, these runs had results that claimed the lost ground:

| Fault around the change | Before | After |
|---|---|---|
| None | 0 | 0 |
| A node is killed | 4, for 22 s in all | 0 |
| A tenth of the uplink is lost | 1, for 3 s | 0 |
| Both | 5, for 25 s | 0 |

**Outages.** Cutting the pole's uplink for 5 to 20 s around the change still left the lost ground observed for 40 s in 20 runs, since grants keep arriving. The flag now also awaits a hello's reply, and two unanswered hellos in a row void the fragments so far.
That leaves 7 s, all within 1.5 s of the cut: a node holds `truncated` for 1 s, and calls a pole silent only after 1.5 s. Requiring a reply between the two fragments gave the same 7 s, but made every flag 4 s longer.

**Cost.** The pole is `truncated` for longer: 15 s instead of 10 in the tester's run. Fragments are still not acknowledged, so if both are lost and at most one hello is, the old field holds until the next one.

**Tests.** `test_ground_that_a_sensor_gives_up` in `tests/pole/test_declaration.py`.
