# The manual's contradictions, and the weaker promises about results

A reviewer model listed 16 places where pages disagreed (X), and 16 promises that had become weaker (Y). Those about faults and storage are [in their own entry](indistinguishable-runs.md). These are the ones about sensors, scores and the brief.

| | Finding | Today |
|---|---|---|
| X4 | A frozen camera abstains in 900 ms, or is live for up to 27 s. | [It is found](frozen-pictures.md) in about 1.5 s amid traffic, and within 9 s otherwise. The guarantees now say so. |
| X9, X13, X16 | Pages gave different thresholds and delays. | The sentences that disagreed are gone. Errors are counted at 0.5, and calls begin at 0.3. |
| X14 | Site changes make nothing late, but one did. | One frame in three runs still was, and the known issues list it. |
| Y5, Y8 | Retention means "at least", and large corrections need acceptance. | Both are deliberate. |
| Y7 | Scores over 0.5 no longer guarantee publication. | It holds where no other sensor sees, and from about 0.7 elsewhere. Restoring it everywhere would bring back the [false objects](existence-model.md). |
| Y9 | IDs repeat after 6.4 days instead of 25. | That is the price of [IDs that two owners cannot both assign](object-ids.md). |
| Y10 | PETS fell from 97.8 to 91.0. | [It is at 96.6](missing-road-users-table.md), so it is not fully restored. |
| Y12, Y14 | The deadline and the budget have conditions. | `overload` and `wrong_clock` are open bugs. |
| Y13 | A result is saved without an acknowledgement. | It is served only after [two proofs](two-proofs.md), which is stronger. |
| Y15 | A quarter of the poles may not be whole intersections. | Those have no sensor left, and must abstain. |
| Y16 | Standing grants ignore the overlap. | They score 96.54 against 96.44 at 20 Mbit/s, for 30% more bytes within the budget. |
