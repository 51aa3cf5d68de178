# On Python 3.11.2, the adapter's final write is not repeated

**Found by** a tester model, on real processes with the Python of Debian 12.

**Symptom.** After SIGTERM and one lost datagram, the adapter exited, and the controller kept "no call" instead of calls on all detectors.

**Cause.** The final writes run in a task that has been cancelled. Before Python 3.11.3, an expired `asyncio.timeout` in such a task raises
`CancelledError`, which ended the retries at the first wait.

**Fix.** The actuator waits with a timer of the event loop. No other clean-up code of the adapters, the client or the commands uses `asyncio.timeout`.

**Cost.** None.

**Test.** `test_final_write_is_repeated`, which also imitates that version.
