"""The per-frame write-once register, its membership and its recovery."""
