"""Turning counts and near misses, found afterwards in the saved results."""
