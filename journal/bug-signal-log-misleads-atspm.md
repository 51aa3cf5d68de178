# The signal log gave atspm false split failures and arrivals, and lost terminations

A tester model found these by comparing the log with the queries of the `atspm` package. The tests are in `tests/adapters/test_signal_log.py`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `formats/atspm-outage-split-failures`: one car occupied a detector for 561 s | An abstain leaves the occupancy unchanged, and atspm ignores the fault event. | The start of a fault ends the actuation. Vehicles that are seen during a fault are still logged. | `actuation_ends_when` |
| `formats/atspm-advance-call-zone`: 95 arrivals for 70 vehicles | A presence zone with an arrival time was an `Advance` detector. | It is `Advance_Call`, which atspm does not read. | `only_a_pulse_zone` |
| `formats/ntcip-rings-read-once`: no termination for 26 greens | Optional objects that were absent once were dropped for good. | The first good answer after a refusal repeats their discovery. | `late_start_of_the_snmp_subagent` |

**Cost.** A vehicle that waits through a fault is logged twice. An approach without a pulse zone has no arrivals, unless its zone sets `function`.
A subagent that registers within the few round trips of the discovery itself causes no refusal, and can still lose the rings of some phases.
