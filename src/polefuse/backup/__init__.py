"""Backups of a node's data directory."""
