"""The bytes on the radio, with the real IP header and by the real time of sending (P4)."""

from collections import Counter
from itertools import product

import pytest
from msgspec.structs import replace

from polefuse.config.site import Node
from polefuse.constants import FRAME_PERIOD_NS
from polefuse.sector.settings import build_sector_settings
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.simulated_site import build_unaddressed_site
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.wire.hello import compute_hello_bytes, parse_hello
from tests.support.sector_cluster import inspect_traffic, list_fused_poles, start_cluster

IPV4_UDP_HEADER_BYTES, IPV6_UDP_HEADER_BYTES = 28, 48


def compute_peak_bytes(cluster, header_bytes):
    sent_bytes = Counter()
    for item in cluster.uplink:
        frame = cluster.settings.layout.get_frame(item.sent_ns)
        sent_bytes[frame] += len(item.datagram) + header_bytes
    return max(sent_bytes.values())


@pytest.mark.parametrize(
    ("host", "bundle", "budget_mbit_s"),
    [("::1", "compact", 0.08), ("node.example", "compact", 0.02), ("::1", "dense", 1.6)],
)
def test_uplink_over_ipv6_fits_the_budget(monkeypatch, host, bundle, budget_mbit_s):
    monkeypatch.setattr(
        "tests.support.sector_cluster.Node", lambda *fields: replace(Node(*fields), host=host)
    )
    cluster = start_cluster(bundle=bundle, budget_mbit_s=budget_mbit_s)
    assert len(list_fused_poles(cluster.run_frames(80))) == 8
    sector = cluster.settings.sector
    assert compute_peak_bytes(cluster, IPV6_UDP_HEADER_BYTES) <= sector.budget_bytes
    grants, uploads = inspect_traffic(cluster)
    hello_bytes = compute_hello_bytes(grants["pole"], grants["frame"], sector.hello_period)
    keys = zip(grants["frame"], grants["pole"], strict=True)
    spare_bytes = dict(zip(keys, grants["byte_limit"] - hello_bytes, strict=True))
    for item, frame in zip(cluster.uplink, uploads["frame"], strict=True):
        if not parse_hello(item.datagram):
            spare_bytes[frame, item.pole] -= len(item.datagram) + IPV6_UDP_HEADER_BYTES
    assert min(spare_bytes.values()) >= 0


def test_host_names_leave_the_floor_of_grants_to_poles_that_use_ipv4(monkeypatch):
    monkeypatch.setattr(
        "tests.support.sector_cluster.Node",
        lambda *fields: replace(Node(*fields), host="node.example"),
    )
    monkeypatch.setattr("polefuse.pole.agent.compute_extra_header_bytes", lambda _: 0)
    world = SectorWorld(parse_scenario({"site": {"intersections": 25}}), 0)
    cluster = start_cluster(world=world, budget_mbit_s=0.09 + 0.014)  # the second is for hellos
    first_frame = cluster.frame
    cluster.run_frames(30)
    grants, _ = inspect_traffic(cluster)
    rows = world.layout.pole_intersection_rows
    counts = Counter(
        (last_frame, rows[pole])
        for frame, pole in set(zip(grants["frame"], grants["pole"], strict=True))
        for last_frame in range(frame, frame + 3)
    )
    assert min(counts[key] for key in product(range(first_frame, cluster.frame), rows)) >= 2


def test_simulated_sites_count_the_headers_of_ipv4():
    site = build_unaddressed_site(parse_scenario({})).complete
    assert build_sector_settings(site, site.sectors[0]).extra_header_bytes == 0


def test_hellos_of_all_poles_in_one_frame_fit_a_budget_of_50_kbit_s_per_pole():
    cluster = start_cluster(bundle="dense", budget_mbit_s=0.4)
    cluster.pole_skews_ns = {pole: -pole * FRAME_PERIOD_NS for pole in cluster.agents}
    for pole in cluster.agents:
        cluster.boot_pole(pole)
    cluster.run_frames(30)
    sector, get_frame = cluster.settings.sector, cluster.settings.layout.get_frame
    hellos = [item for item in cluster.uplink if parse_hello(item.datagram)]
    [(_, hello_count)] = Counter(get_frame(item.sent_ns) for item in hellos).most_common(1)
    assert hello_count == 8
    grants, _ = inspect_traffic(cluster)
    slot_bytes = compute_hello_bytes(grants["pole"], grants["frame"], sector.hello_period)
    rows = zip(grants["frame"], grants["pole"], grants["byte_limit"] - slot_bytes, strict=True)
    granted_bytes = Counter()
    for frame, _, byte_limit in set(rows):
        granted_bytes[frame] += byte_limit
    hello_bytes = hello_count * (len(hellos[0].datagram) + IPV4_UDP_HEADER_BYTES)
    assert max(granted_bytes.values()) + hello_bytes <= sector.budget_bytes
