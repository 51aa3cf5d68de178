"""The faults in a vote log's plan outlast an upgrade."""

import msgspec
import pytest

from polefuse.fusion.sector_fusion import SectorFusion
from polefuse.sector.frame_plan import FramePlan, decode_saved_plan, encode_frame_plan
from tests.support.fusion.turned_sensors import create_knocked_pole


@pytest.mark.parametrize(("version", "field_count"), [(4, 11), (5, 12), (6, 12)])
def test_plan_of_an_earlier_format_restores_its_knock(version, field_count):
    site = create_knocked_pole(2, 15, end_s=28)
    records, reviews, _ = msgspec.msgpack.decode(site.get_fusion().calibration.pack_faults())
    faults = msgspec.msgpack.encode((records, reviews)) if version == 6 else records
    _, *fields = msgspec.msgpack.decode(encode_frame_plan(FramePlan((0,), 0, pole_faults=faults)))
    plan = decode_saved_plan(msgspec.msgpack.encode([version, *fields[:field_count]]))
    successor = SectorFusion(site.settings.layout, site.bundle)
    successor.calibration.restore_faults(plan.pole_faults)
    assert successor.pole_health.is_knocked[0] and not successor.pole_health.is_doubtful[0]
