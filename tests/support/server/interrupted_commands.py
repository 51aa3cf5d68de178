"""Shared helpers for the tests of interrupted commands."""


class Interruption(BaseException):
    """Like KeyboardInterrupt, which would also end pytest."""
