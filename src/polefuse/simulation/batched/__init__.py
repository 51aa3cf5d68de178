"""The poles of generator = "batched", which share their views and upload a sector at a time."""
