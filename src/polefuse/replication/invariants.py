"""Stops a replica that contradicts the safety argument of docs/internals/replication.md."""


class InvariantError(AssertionError):
    """The worker must exit before it votes, stores or publishes anything else."""


def fail_invariant(description: str) -> None:
    """Raise InvariantError. Unlike an assert statement, this also runs under `python -O`."""
    raise InvariantError(description)
