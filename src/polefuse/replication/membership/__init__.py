"""Epochs and changes of a replica group."""
