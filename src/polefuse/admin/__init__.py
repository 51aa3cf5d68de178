"""Administration of a running site through its HTTP API."""
