"""The shared uplink, the downlink and the carrier NAT of one sector. It performs no I/O."""

from functools import partial

from polefuse.config.layout import SectorLayout
from polefuse.constants import IP_UDP_HEADER_BYTES, MILLISECOND_NS, SECOND_NS
from polefuse.simulation.radio.channel import DOWNLINK, SLOT_NS, UPLINK, ChannelState
from polefuse.simulation.scenario import Scenario

QUEUE_LIMIT_NS = 100 * MILLISECOND_NS
NAT_TIMEOUT_NS = 30 * SECOND_NS

_BYTE_NS_AT_1_MBIT_S = 8_000


class SectorRadio:
    """Decides when each datagram is delivered. Each direction is passed in time order."""

    def __init__(self, scenario: Scenario, layout: SectorLayout, start_ns: int) -> None:
        """start_ns is the Unix time at which warm-up starts."""
        self._create_channels = partial(ChannelState, scenario, layout.sector, layout.pole_ids)
        self._channels = self._run_channels = self._create_channels()
        self._attach_channels: ChannelState | None = None
        self._default_capacity_mbit_s = scenario.site.budget_mbit_s
        self._start_ns = start_ns
        self._slot_start_ns = self._slot_end_ns = 0
        self._byte_ns = 0.0
        self._link_idle_ns = 0
        self._nat_expiry_ns: dict[tuple[int, int], int] = {}

    def send_uplink(self, now_ns: int, pole_row: int, node: int, payload_bytes: int) -> int | None:
        """Return the time at which node receives the datagram, or None if it is lost."""
        if not self._slot_start_ns <= now_ns < self._slot_end_ns:
            self._select_slot(now_ns)
        channels = self._channels
        if channels.is_cut[pole_row]:
            return None
        queue_ns = max(self._link_idle_ns - now_ns, 0)
        transmission_ns = int((payload_bytes + IP_UDP_HEADER_BYTES) * self._byte_ns)
        if queue_ns and queue_ns + transmission_ns > QUEUE_LIMIT_NS:
            return None
        # A datagram that is lost in the air has still occupied the link.
        self._link_idle_ns = now_ns + queue_ns + transmission_ns
        if channels.is_lost[UPLINK][pole_row]:
            return None
        self._nat_expiry_ns[pole_row, node] = now_ns + NAT_TIMEOUT_NS
        return self._link_idle_ns + channels.draw_delay_ns(UPLINK, pole_row)

    def send_downlink(self, now_ns: int, pole_row: int, node: int) -> int | None:
        """Return the time at which pole_row receives the datagram, or None if it is lost."""
        if not self._slot_start_ns <= now_ns < self._slot_end_ns:
            self._select_slot(now_ns)
        channels = self._channels
        if channels.is_lost[DOWNLINK][pole_row] or channels.is_cut[pole_row]:
            return None
        if now_ns > self._nat_expiry_ns.get((pole_row, node), -1):
            return None
        return now_ns + channels.draw_delay_ns(DOWNLINK, pole_row)

    def _select_slot(self, now_ns: int) -> None:
        offset_ns = now_ns - self._start_ns
        if offset_ns >= 0:
            self._channels = self._run_channels
        else:
            # The time before the warm-up varies with the budget, so it has its own random numbers.
            if self._attach_channels is None:
                self._attach_channels = self._create_channels(first_slot=offset_ns // SLOT_NS)
            self._channels = self._attach_channels
        self._channels.advance_to(offset_ns)
        self._slot_start_ns = now_ns - offset_ns % SLOT_NS
        self._slot_end_ns = self._slot_start_ns + SLOT_NS
        capacity_mbit_s = self._channels.settings.capacity_mbit_s or self._default_capacity_mbit_s
        self._byte_ns = _BYTE_NS_AT_1_MBIT_S / capacity_mbit_s
