"""Measures the uplink after half of 100 poles reboot with wrong clocks, with thinned first hellos.

python -m experiments.thinned_hellos. See journal/bug-K41-L19-budget.md.
"""

import itertools
import random
from collections import Counter
from unittest import mock

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.pole.hello_schedule import HelloSchedule
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld
from tests.support.sector_cluster import start_cluster

IPV4_UDP_HEADER_BYTES = 28
REBOOTED_POLES = range(0, 100, 2)


def measure_reboot(budget_mbit_s, is_aligned, send_probability):
    generator, claim_slot = random.Random(1), HelloSchedule.claim_slot

    def claim_some_slots(schedule, frame, is_clock_verified, is_attached):
        is_claimed = claim_slot(schedule, frame, is_clock_verified, is_attached)
        return is_claimed and (is_clock_verified or generator.random() < send_probability)

    world = SectorWorld(parse_scenario({"site": {"intersections": 25}}), 0)
    cluster = start_cluster(world=world, budget_mbit_s=budget_mbit_s)
    for pole in REBOOTED_POLES:
        skew_frames = -pole if is_aligned else generator.randrange(-100, 100)
        cluster.pole_skews_ns[pole] = skew_frames * FRAME_PERIOD_NS
        cluster.boot_pole(pole)
    cluster.uplink.clear()
    with mock.patch.object(HelloSchedule, "claim_slot", claim_some_slots):
        cluster.run_frames(150)
    sent_bytes, budget_bytes = Counter(), cluster.settings.sector.budget_bytes
    for item in cluster.uplink:
        frame = cluster.settings.layout.get_frame(item.sent_ns)
        sent_bytes[frame] += len(item.datagram) + IPV4_UDP_HEADER_BYTES
    excess_count = sum(count > budget_bytes for count in sent_bytes.values())
    granted_count = sum(cluster.agents[pole].newest_granted_frame > 0 for pole in REBOOTED_POLES)
    print(
        f"{budget_mbit_s} Mbit/s, aligned {is_aligned}, probability {send_probability}: peak "
        f"{max(sent_bytes.values()) / budget_bytes:.0%} of the budget, {excess_count} frames above "
        f"it, {granted_count} poles granted after 15 s"
    )


if __name__ == "__main__":
    for parameters in itertools.product((0.25, 1), (False, True), (1, 0.25)):
        measure_reboot(*parameters)
