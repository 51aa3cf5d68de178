"""The datagram transport between workers, as state machines without I/O."""
