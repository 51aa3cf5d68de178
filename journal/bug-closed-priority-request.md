# Buses got no priority, without a warning

Tester models found both.

## The controller closed a request that it had accepted

**Cause.** An accepted SET only means that the request has a row. The adapter never read its status, so the log showed an open request until the bus passed.

**Fix.** It polls once a second: a SET of `prgPriorityStatusControl`, and a GET of `prgPriorityStatusBuffer`. A closed request checks out at once, and any status but `closedCompleted` is logged as a refusal.
The adapter does not ask again for that bus, since a reservice lock or flash would only close it again. After `closedCanceled` it does, because that comes from the other adapter's sweep.

The objects, the layout and the statuses are those of USDOT's V2X Hub; the standard's text was not available, and no real controller was tried. One that refuses the poll behaves as before.

**Cost.** Two datagrams a second per open request.

**Tests.** `test_request_closed_by_the_controller_is_reported_and_checks_out_once` and `test_request_that_another_process_has_cancelled_returns`.

## Two agencies used one trip ID

**Cause.** The trips of all feeds shared one index, and the least delay counted.

**Fix.** A vehicle's own feed decides if it has the trip. Among other feeds, one is ignored if the Jaccard index of its trip IDs and those of the vehicle's feed is below half of the best.
Pairing feeds by their host was rejected, since one vendor serves many agencies.

**Limit.** Separate feeds with nearly the same trip IDs cannot be told apart, and still give the lesser delay. That asks for no undue priority.

**Test.** `test_agencies_with_equal_trip_ids_keep_their_own_delays`.
