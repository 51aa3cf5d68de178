# Wrong pulses, priority requests and rows of the signal log

Tester models found these. All but two are reproductions under `signals/` or `guards/`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `pulses-merge-on-slow-link`: 10 pulses for 20 cars | The pause between pulses was timed by results, and never reached the controller. | A pulse waits, for up to 2 s, until the controller has accepted the end of the previous one. | `pulses_stay_apart` |
| `priority-stays-for-unobserved-bus`, `false-red-light-entry-in-unobserved-area` | A predicted object counted as a sighting. | Both ignore vehicles in the unobserved area, unless it is only provisional. | `only_predicted`, `predicted_vehicle` |
| A bus that braked through 6 m/s at the line asked again: 18 requests for 10 buses | A fast bus checks out with its front and a slow one with its centre, and its ID was forgotten in between. | The ID stays checked out while it is listed. | `brakes_across` |
| A queue of 180 m was logged as a complete one of 110 m | Only the lane's end counted as a truncation. | So does unobserved ground behind the queue. | `reaches_the_unobserved_area` |
| `log-keeps-nul-bytes` | Only the last 8 KiB were searched for a line end. | The search continues backwards. | `tail_of_zeros` |
| `signal-log-formula-after-cr` | The `csv` module quotes only its own line terminator. | A carriage return is quoted too. | The same |
