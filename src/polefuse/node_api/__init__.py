"""The HTTP bodies and headers that nodes and administrators share."""
