"""The radio of one sector. It performs no I/O."""

from functools import partial

import numpy as np
from numpy.typing import NDArray

from polefuse.config.layout import SectorLayout
from polefuse.simulation.radio.channel import ChannelState
from polefuse.simulation.radio.datagrams import DATAGRAM, LOST_NS
from polefuse.simulation.radio.slots import DOWNLINK, SLOT_NS, UPLINK
from polefuse.simulation.radio.transmission import (
    NAT_MAPPING,
    NAT_MAPPINGS_PER_POLE,
    transmit_datagrams,
)
from polefuse.simulation.scenario import Scenario


class SectorRadio:
    """Decides when each datagram is delivered. Each direction is passed in time order."""

    def __init__(self, scenario: Scenario, layout: SectorLayout, start_ns: int) -> None:
        """start_ns is the Unix time at which warm-up starts."""
        self._create_channels = partial(ChannelState, scenario, layout.sector, layout.pole_ids)
        self._run_channels = self._create_channels()
        self._attach_channels: ChannelState | None = None
        self._start_ns = start_ns
        self._link_idle_ns = 0
        self._mappings = np.full((layout.pole_count, NAT_MAPPINGS_PER_POLE), -1, NAT_MAPPING)
        self._single_table = np.zeros(1, DATAGRAM)

    def send_uplink(self, now_ns: int, pole_row: int, node: int, payload_bytes: int) -> int | None:
        """Return the time at which node receives the datagram, or None if it is lost."""
        return self._send_datagram(UPLINK, now_ns, pole_row, node, payload_bytes)

    def send_downlink(self, now_ns: int, pole_row: int, node: int) -> int | None:
        """Return the time at which pole_row receives the datagram, or None if it is lost."""
        return self._send_datagram(DOWNLINK, now_ns, pole_row, node, 0)

    def send_table(self, direction: int, table: NDArray[np.void]) -> None:
        """Set delivered_ns in the DATAGRAM table, which is sorted by sent_ns."""
        sent_ns = table["sent_ns"]
        split = sent_ns.searchsorted(self._start_ns)
        for part in (table[:split], table[split:]):
            if len(part):
                self._transmit(direction, part, part.item(0)[2], part.item(-1)[2])

    def _send_datagram(
        self, direction: int, now_ns: int, pole_row: int, node: int, payload_bytes: int
    ) -> int | None:
        table = self._single_table
        table[0] = pole_row, node, now_ns, LOST_NS, 0, payload_bytes
        self._transmit(direction, table, now_ns, now_ns)
        _, _, _, delivered_ns, _, _ = table.item(0)
        return None if delivered_ns == LOST_NS else int(delivered_ns)

    def _transmit(
        self, direction: int, table: NDArray[np.void], first_ns: int, last_ns: int
    ) -> None:
        """first_ns and last_ns bound the send times, and are on one side of start_ns."""
        state = self._run_channels
        if first_ns < self._start_ns:
            # The time before the warm-up varies with the budget, so it has its own random numbers.
            first_slot = (first_ns - self._start_ns) // SLOT_NS
            state = self._attach_channels or self._create_channels(first_slot=first_slot)
            self._attach_channels = state
        channels = state.advance_to(last_ns - self._start_ns)
        self._link_idle_ns = transmit_datagrams(
            table, direction, channels, self._start_ns, self._mappings, self._link_idle_ns
        )
