# The MQTT bridge logs `add_writer: Bad file descriptor`

**Found by** a tester model, in the bridge's log.

**Cause.** aiomqtt queues the registration of a writer with the socket's descriptor. If the connection ends first, the descriptor is closed, or belongs to another socket.

**Fix.** A subclass registers the writer only if the socket is still open.

**Cost.** It overrides a private method of aiomqtt 2. The test fails if a later version stops calling it and keeps the race.

**Test.** `test_connection_that_ends_just_after_a_publication_logs_no_traceback`.
