# Writing the records counts as lag of the poles

**Found by** a developer model, in a run of 13,500 intersections.

**How it showed.** Two load machines reported that their poles had lagged by 266 and 433 ms, which makes a run invalid. Their radios, which run in the same loop, had lagged by at most 29 ms.

**Cause.** After the run, a process of the batched generator finishes its sectors in turn. Each sampled its lag once more, to notice a stall across the end, and so included the time in which the earlier ones had handed over their logs and written their records.

**Fix.** All sectors take that sample before the first writes anything. The limits of 50 and 250 ms are unchanged, and a stall across the end still counts. It costs nothing.

**Tests.** `test_writing_the_records_after_the_run_is_no_lag`, beside `test_poles_that_lag_past_the_end_make_the_run_invalid`, in `tests/simulation/test_batched_generator.py`.

**That was not the main cause.** Afterwards, three of 80 load machines still reported 500 to 721 ms, with radios at 17 to 106 ms. After its last step, a process with no upload in flight has no timer but that of its log, once a second. It sleeps until then, past the end of the run, and reports that as lag.
The sleep now ends with the run, which `test_poles_without_further_work_wake_at_the_end_of_the_run` shows: it measured 990 ms without the fix. No run on separate machines has used that fix.
