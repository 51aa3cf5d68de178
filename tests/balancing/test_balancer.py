"""The balancers of a site, against a linear model of their workers."""

from itertools import permutations

import pytest

from polefuse.balancing.balancer import Balancer
from polefuse.balancing.meter import LoadMeter, WorkerTimes
from polefuse.balancing.reports import Assignment, GroupReport, WorkerReport, encode_report
from polefuse.config.site import Replica
from polefuse.constants import SECOND_NS
from tests.support.balancing.site_model import SiteModel
from tests.support.config.zones import build_zoned_nodes
from tests.support.sites import build_nodes, build_test_site

SITE = build_test_site(24, 1, build_zoned_nodes("abcabc", 1))


def build_model(site=SITE, cost=0.06, probe_error=0.0):
    costs = {sector.id: cost for sector in site.sectors}
    slowness = {node.id: 1.0 for node in site.nodes}
    return SiteModel(site.sectors, site.nodes, costs, slowness, probe_error=probe_error)


def compute_peak_ratio(model):
    loads = model.compute_loads().values()
    return max(loads) / (sum(loads) / len(loads))


def count_moves(model, second_count):
    previous_count = model.move_count
    model.run_seconds(second_count)
    return model.move_count - previous_count


def test_even_site_keeps_its_configured_roles():
    assert count_moves(build_model(), 120) == 0


def test_light_load_moves_nothing():
    model = build_model(cost=0.01)
    model.slowness[0] = 2.0
    assert count_moves(model, 60) == 0


@pytest.mark.parametrize("site", [SITE, build_test_site(24, 1, build_nodes(6, 1))])
def test_roles_leave_a_slow_node_and_return_when_it_recovers(site):
    model = build_model(site)
    model.slowness[0] = 2.0
    _, initial_peak = model.compute_peaks()
    assert compute_peak_ratio(model) > 1.7
    model.run_seconds(60)
    assert compute_peak_ratio(model) < 1.2
    assert model.compute_peaks()[1] < 0.72 * initial_peak
    assert count_moves(model, 300) <= 4
    model.slowness[0] = 1.0
    model.run_seconds(300)
    assert compute_peak_ratio(model) < 1.15


def test_heavy_sectors_of_one_worker_are_spread():
    model = build_model(cost=0.04)
    model.costs |= {item.id: 0.16 for item in SITE.sectors if item.replicas[0].node == 0}
    _, initial_peak = model.compute_peaks()
    assert compute_peak_ratio(model) > 1.8
    model.run_seconds(90)
    assert compute_peak_ratio(model) < 1.3
    assert model.compute_peaks()[1] < 0.85 * initial_peak


def test_survivors_of_a_zone_even_out_and_the_zone_gets_its_roles_back():
    model = build_model()
    model.run_seconds(10)
    model.down_nodes, model.slowness[1] = {0, 3}, 1.5
    assert compute_peak_ratio(model) > 1.3
    model.run_seconds(60)
    assert compute_peak_ratio(model) < 1.12
    model.down_nodes = set()
    model.start_worker(Replica(0, 0))
    model.start_worker(Replica(3, 0))
    model.run_seconds(90)
    assert compute_peak_ratio(model) < 1.2


def test_restarted_member_adopts_the_assignments_within_a_second():
    model = build_model()
    model.slowness[0] = 2.0
    model.run_seconds(60)
    expected = {sector: model.get_assignment(sector) for sector in model.replicas}
    model.start_worker(Replica(0, 0))
    model.run_seconds(1)
    groups = model.balancers[Replica(0, 0)].groups
    assert any(group.assignment.version for group in groups.values())
    assert all(group.assignment == expected[sector] for sector, group in groups.items())


def test_no_worker_takes_part_in_two_moves_within_a_second():
    model = build_model()
    model.slowness |= {0: 2.0, 1: 2.0}
    for _ in range(60):
        previous = {sector: model.get_assignment(sector) for sector in model.replicas}
        model.run_seconds(1)
        moved = [sector for sector in previous if model.get_assignment(sector) != previous[sector]]
        workers = [worker for sector in moved for worker in model.replicas[sector]]
        assert len(workers) == len({*workers})
    assert model.move_count > 5


def test_wrong_speed_estimates_and_lost_messages_cause_no_oscillation():
    model = build_model(probe_error=0.4)
    model.slowness[0], model.message_loss = 2.0, 0.1
    model.run_seconds(200)
    assert compute_peak_ratio(model) < 1.5
    assert count_moves(model, 600) <= 12


def test_changed_group_returns_to_its_configured_order():
    model = build_model()
    model.slowness[0] = 2.0
    model.run_seconds(60)
    balancer = model.balancers[Replica(0, 0)]
    changed, kept, *_ = [key for key, group in balancer.groups.items() if group.assignment.version]
    balancer.set_groups(model.replicas | {changed: model.replicas[changed][::-1]}, model.domains)
    model.run_seconds(2)  # The peers still report the previous group.
    assert balancer.groups[changed].assignment.version == 0
    assert balancer.groups[kept].assignment.version > 0


@pytest.mark.parametrize(
    ("sender", "nodes", "version"),
    [(1, (2, 1, 0), 5), (1, (1, 1, 0), 0), (1, (1, 3, 0), 0), (3, (2, 1, 0), 0)],
)
def test_only_a_member_can_assign_only_the_members(sender, nodes, version):
    balancer = Balancer(Replica(0, 0))
    balancer.set_groups({7: [Replica(node, 0) for node in range(3)]}, dict(enumerate("abc")))
    group = GroupReport(7, (0, 1, 2), Assignment(5, nodes), 0, (0, 1, 2), (0, 0, 0), None)
    payload = encode_report(WorkerReport(0, {}, 1, None, [group]))
    for content in (b"", b"\xff", payload[:-1], payload):
        balancer.receive_report(0, Replica(sender, 0), content)
    assert balancer.groups[7].assignment.version == version


def test_sector_stays_with_the_member_that_took_it_from_a_slow_one():
    model = build_model()
    model.slowness[0] = 3.0
    passed_over = {item.id for item in SITE.sectors if item.replicas[0].node == 0}

    def list_orders(sector):
        order = sorted(model.get_order(sector), key=lambda node: node == 0)
        return [*permutations(order)]

    model.list_orders = list_orders
    model.run_seconds(90)
    assert all(model.get_order(sector)[0] != 0 for sector in passed_over)


def test_meter_separates_work_from_waiting_and_from_background_work():
    meter = LoadMeter()
    for second in range(1, 4):
        cpu_ns, runnable_ns, background_ns = (
            round(share * second * SECOND_NS) for share in (0.3, 0.6, 0.2)
        )
        replica_ns = {4: 3 * second, 5: second}
        works = meter.measure_works(
            WorkerTimes(second * SECOND_NS, cpu_ns, runnable_ns, background_ns, replica_ns, 0.5)
        )
    assert (meter.slowness, meter.cpu_slowness) == pytest.approx((1.0, 0.5))
    assert works == pytest.approx({4: 0.3, 5: 0.1})
