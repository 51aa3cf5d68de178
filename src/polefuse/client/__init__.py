"""Subscriber library.

Replica selection
-----------------

Any two replicas include one that is on time after any single fault, so a subscription follows the
first two by priority. It checks them twice a second. If one is silent or more than a frame behind
the other, it adds the third after a random delay of up to 2 s, which spreads the new connections
that a node's failure causes. If both are silent, it adds the third at once. It returns to two when
they have been healthy for 5 s. For about 3 s after a fault, a subscriber thus depends on one
stream. The client asks for each sector's replicas every 5 to 10 s, and so follows a change of their
priorities.

A replica's route also names the one that lacks CPU time. The subscription then follows the other
two, and that one only while neither of them is healthy.

If both are slow alike, the subscription probes the third after the same random delay. It keeps that
stream until it has delivered for 1 s without being a frame ahead of both. Streams are slow if they
are 0.2 s behind their usual delay, or if their results miss the deadline by this host's clock.
Probes repeat after 10 s, and then at doubling intervals. Once all three were late by the host's
clock, that clock starts no further probe.

A stream that stays 0.4 s behind its usual delay for 0.5 s is reopened at the newest frame. Frames
that no other stream delivers become a `Gap`. If that happens to two streams, the subscriber's link
is congested, and for the next 10 s the third replica is followed only while one of the first two
has been silent for 1 s, while it has the usual delay or is ahead of both, or for a probe.

A subscription retries an unreachable replica twice a second, and finds its replacement within about
15 s. If fewer than two of the three deliver, or a replica refuses it, it asks for the route at
once.
"""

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
