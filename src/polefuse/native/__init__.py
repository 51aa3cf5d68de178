"""Calls from compiled kernels to C libraries."""
