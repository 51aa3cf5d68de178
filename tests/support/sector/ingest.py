"""Shared helpers for the tests of ingest."""

ALL_POLES = set(range(8))
OTHER_ADDRESS = "other"
