"""Shared helpers for the tests of centres."""

LEGACY_HEADER_BYTES = 18
