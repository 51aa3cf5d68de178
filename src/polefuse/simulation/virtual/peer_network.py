"""When the messages between replicas arrive, in virtual time."""

from collections import defaultdict
from collections.abc import Hashable
from random import Random
from typing import Final

from polefuse.constants import MILLISECOND_NS
from polefuse.simulation.links import LinkState

# The servers' own network: a round trip of 3 ms on average, at 1 Gbit/s.
_MIN_ONE_WAY_NS: Final = 1_200_000
MAX_ONE_WAY_NS: Final = 1_800_000
_BYTE_NS: Final = 8
_PACKET_BYTES: Final = 1448
_MIN_RETRANSMISSION_TIMEOUT_NS: Final = 200 * MILLISECOND_NS
_MAX_TRANSMISSION_COUNT: Final = 5


class PeerNetwork:
    """TCP connections, which deliver their messages in order."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._idle_ns: dict[Hashable, int] = defaultdict(int)  # by connection

    def compute_arrival_ns(
        self, now_ns: int, connection: Hashable, byte_count: int, link: LinkState
    ) -> int | None:
        """Send a message, and return when it is complete, or None if the sender gives up."""
        one_way_ns = link.delay_ns + self._random.randrange(_MIN_ONE_WAY_NS, MAX_ONE_WAY_NS)
        recovery_ns = 0
        for start in range(0, byte_count if link.loss else 0, _PACKET_BYTES):
            loss_count = 0
            while self._random.random() < link.loss:
                if (loss_count := loss_count + 1) == _MAX_TRANSMISSION_COUNT:
                    return None
            # A later packet reveals a loss within a round trip. Otherwise the timeout does.
            timeout_count = max(loss_count - (start + _PACKET_BYTES < byte_count), 0)
            timeouts_ns = (2**timeout_count - 1) * _MIN_RETRANSMISSION_TIMEOUT_NS
            recovery_ns = max(recovery_ns, loss_count * 2 * one_way_ns + timeouts_ns)
        first_byte_ns = max(now_ns + one_way_ns + recovery_ns, self._idle_ns[connection])
        self._idle_ns[connection] = first_byte_ns + byte_count * _BYTE_NS
        return self._idle_ns[connection]
