# The promises of 0.4.1 under faults

A tester model that wrote none of the code recorded real processes at 71efbf4f for 18 minutes, with its own checker, which caught three planted errors. It played 127 episodes with a single fault, 68 with several, and three rolling restarts.
The sites had 4 to 8 intersections, and round trips of 0, 30 and 60 ms. Other work shared the machine.

| Promise | Result |
|---|---|
| P1 | One frame of the single faults was late, at 273 ms (8 of 81,432 outcomes), and three in the rolling restarts. Neither repeated on dedicated cores. |
| P2 | No frame had two outcomes. |
| P3 | 79,738 outcomes reread identically on all three nodes. A timeout cut one run's rereads to a fifth. |
| Lost frames | None of 6,664 lost outcomes had been delivered, and each of the 41 gaps involved two restarted nodes. |
| P4 | 329,082 grants used at most 96% of the budget. |
| P5 | All 3.87 million fused tokens preceded their result. |
| P6 | On one seed, accuracy fell from 97.2 to 95.4 and 96.2. |
| Retention | None of 8,482 probes had expired early. |
| No starvation | With 8 intersections at 0.05 Mbit/s, 28 windows of three frames had under two grants, in two runs with faults. There was no control, and we do not know the cause. |
| Not checked | Unobserved areas, adapters, stragglers, and site changes other than worker moves and budgets |

It also left two leads at 60 ms, which the [known issues](../docs/known-issues.md#problems-without-a-test) list. [The reproductions, schedules and upgrades](reproductions-after-0.4.0.md#all-scripts-on-the-source-of-041) ran on the same source.
