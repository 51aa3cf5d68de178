"""Reads, repair and retention of decided outcomes."""
