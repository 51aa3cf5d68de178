"""A node: its processes, network, disk, configuration and HTTP API."""
