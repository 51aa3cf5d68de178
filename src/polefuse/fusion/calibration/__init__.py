"""Estimates each pole's errors from its disagreement with the other poles of its intersection."""
