"""The group clock, and the timeouts of the frame path."""
