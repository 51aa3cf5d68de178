"""Budgeted multi-sensor feature fusion for signalized intersections."""

__version__ = "0.4.1"
