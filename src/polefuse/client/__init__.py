"""Subscriber library."""

from polefuse.client.client import Client
from polefuse.client.connection import RequestError, ServiceUnavailableError
from polefuse.client.subscription import Gap, Unavailable
from polefuse.results.schema import (
    DetectedObject,
    Hazard,
    ImpairedPole,
    PoleTokens,
    Result,
    UnobservedArea,
)

__all__ = [
    "Client",
    "DetectedObject",
    "Gap",
    "Hazard",
    "ImpairedPole",
    "PoleTokens",
    "RequestError",
    "Result",
    "ServiceUnavailableError",
    "Unavailable",
    "UnobservedArea",
]
