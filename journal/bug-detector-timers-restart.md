# A restart or a short abstain restarted a detector's timers

A tester model found both (`signals/restarted-primary-drops-calls`, `signals/delay-restarts-on-short-abstains`). With `delay_s` = 8, a waiting car lost its call for 8 s at each restart of the adapter,
and never had one if results abstained for 0.6 s every 6 s. With `no_activity_s` = 40, an unseen zone lost its call for 41 s at each restart.

**Cause.** Time without knowledge counted as time without a road user.

**Fix.**

- A delay restarts only after five results have observed an empty zone.
- Whoever is in a zone when its fail-safe call ends may have waited for any time, and calls without delay.
- With `no_activity_s`, a new process reads the saved result of that long ago. A zone that was unseen then and is unseen now calls at once, as it does if no node answers within 0.5 s.

Saving the timers on disk was rejected, because a replaced host has none. Calling every unseen zone at each start would have disabled the option.
If that earlier frame precedes the site's start, the timer begins with the process, so a restart within the first `no_activity_s` postpones the first call. It ends none.

**Cost.** A car that passes just as a fail-safe call ends prolongs that call. A healthy site gets no further calls.

**Tests.** `test_short_abstains_do_not_restart_a_delay`, `test_road_user_of_unknown_arrival_time_is_not_delayed` and `test_restart_continues_the_call_of_a_zone_without_activity`.
The second reproduction waits for a zone to follow results, which an unvisited one no longer does by default. A copy with `no_activity_s = 300` fails before the fix (0% of the wait called) and holds after it (100%).

A second tester found that renaming a zone, or a survey that moves the centre, still restarted `no_activity_s`. A changed zone now continues the time of its detector (`test_edit_continues_the_call_of_a_zone_without_activity`).
