"""Stops a replica that contradicts the safety argument in the docstring of this package."""


class InvariantError(AssertionError):
    """The worker must exit before it votes, stores or publishes anything else."""


def fail_invariant(description: str) -> None:
    """Raise InvariantError. Unlike an assert statement, this also runs under `python -O`."""
    raise InvariantError(description)
