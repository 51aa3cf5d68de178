"""Fits the networks of polefuse.planner.networks to the measured effect of single tokens."""
