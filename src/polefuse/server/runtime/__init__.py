"""The supervisor, its workers and their event loops."""
