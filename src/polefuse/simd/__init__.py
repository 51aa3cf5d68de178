"""Explicit SIMD for kernels: one expression processes LANE_COUNT tokens, slots or pairs."""
