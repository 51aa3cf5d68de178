"""The compiled model of a sector's shared uplink, its downlink and its carrier NAT."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import IP_UDP_HEADER_BYTES, MILLISECOND_NS, SECOND_NS
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.radio.datagrams import LOST_NS
from polefuse.simulation.radio.slots import DOWNLINK, UPLINK, Channels, draw_delay_ns, find_slot

QUEUE_LIMIT_NS: Final = 100 * MILLISECOND_NS
NAT_TIMEOUT_NS: Final = 30 * SECOND_NS
NAT_MAPPINGS_PER_POLE: Final = 16
NAT_MAPPING: Final = np.dtype([("node", "i8"), ("expiry_ns", "i8")])

_BYTE_NS_AT_1_MBIT_S: Final = 8_000


@internal_kernel
def _find_mapping(mappings: NDArray[np.void], node: int) -> int:
    """Return the index of the mapping to node, or else of the one that expires first."""
    oldest = 0
    for index in range(len(mappings)):
        if mappings[index]["node"] == node:
            return index
        if mappings[index]["expiry_ns"] < mappings[oldest]["expiry_ns"]:
            oldest = index
    return oldest


@kernel
def transmit_datagrams(
    table: NDArray[np.void],
    direction: int,
    channels: Channels,
    start_ns: int,
    mappings: NDArray[np.void],
    link_idle_ns: int,
) -> int:
    """Set delivered_ns in the DATAGRAM table, and return when the uplink is next idle.

    start_ns is the Unix time of slot 0, and mappings is NAT_MAPPING [pole, mapping].
    """
    settings, poles, _, _, _ = channels
    for datagram in table:
        row, now_ns, node = datagram["pole_row"], datagram["sent_ns"], datagram["node"]
        slot, datagram["delivered_ns"] = find_slot(channels, now_ns - start_ns), LOST_NS
        pole, mapping = poles[slot, row], mappings[row, _find_mapping(mappings[row], node)]
        if pole["is_cut"]:
            continue
        if direction == DOWNLINK:
            is_mapped = mapping["node"] == node and now_ns <= mapping["expiry_ns"]
            if is_mapped and not pole["is_lost"][DOWNLINK]:
                datagram["delivered_ns"] = now_ns + draw_delay_ns(channels, slot, DOWNLINK, row)
            continue
        queue_ns = max(link_idle_ns - now_ns, 0)
        wire_bytes = datagram["end"] - datagram["start"] + IP_UDP_HEADER_BYTES
        transmission_ns = int(
            wire_bytes * (_BYTE_NS_AT_1_MBIT_S / settings[slot]["capacity_mbit_s"])
        )
        if queue_ns and queue_ns + transmission_ns > QUEUE_LIMIT_NS:
            continue
        # A datagram that is lost in the air has still occupied the link.
        link_idle_ns = now_ns + queue_ns + transmission_ns
        if not pole["is_lost"][UPLINK]:
            mapping["node"], mapping["expiry_ns"] = node, now_ns + NAT_TIMEOUT_NS
            datagram["delivered_ns"] = link_idle_ns + draw_delay_ns(channels, slot, UPLINK, row)
    return link_idle_ns
