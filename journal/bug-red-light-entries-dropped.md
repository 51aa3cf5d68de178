# The signal log dropped a third to all of the red-light entries

**Found by** a tester model, on real processes without a fault. Of 30 entries, the log had 20 if the controller answered at once, 5 at 60 ms, and none at 100 ms.

**Cause.** A crossing was judged in the first result after it. A phase is certainly red only up to the sending of the newest answered poll, and a result arrives sooner than that answer. The tests had a result latency of 150 ms and no delay at the controller.

**Fix.** The monitor follows the results 1 s late. A poll that is answered later than that ends the known red anyway, so nothing is gained by waiting longer.

**Cost.** A row is written 1 s later, and an adapter that stops or gets a new map loses the entries of that second.

**Test.** `test_entries_are_logged_when_results_precede_the_controller_s_answers`.
