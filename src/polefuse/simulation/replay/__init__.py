"""Recordings of real detectors: reading, replaying, and fitting a bundle to them."""
