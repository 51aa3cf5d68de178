"""A node's data directory and disk I/O."""
