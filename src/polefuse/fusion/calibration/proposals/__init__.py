"""Proposals for errors beyond the limits of a correction. They are computed between frames."""
