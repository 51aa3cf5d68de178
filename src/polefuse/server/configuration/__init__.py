"""A node's copy of the site configuration, and its propagation."""
