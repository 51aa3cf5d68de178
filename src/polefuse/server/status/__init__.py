"""Collection of a node's status from its processes."""
