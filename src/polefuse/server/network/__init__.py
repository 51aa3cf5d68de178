"""A node's sockets, peer links and TLS credentials."""
