import numpy as np
import pytest

from polefuse.constants import FRAME_PERIOD_NS
from polefuse.pole.tracks import NO_ROW
from polefuse.pole.views import ViewMonitor
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.labelled_tokens import get_token_object_ids
from polefuse.simulation.world.sector_world import SectorWorld
from polefuse.simulation.world.sensors.state import NO_OBJECT
from tests.support.sector_cluster import get_bundle


@pytest.mark.parametrize("frame_stride", [1, 3])
def test_object_keeps_its_index_although_the_encoder_sorts_by_confidence(frame_stride):
    keys = {"site": {"intersections": 1}, "sensors": {"profile": "field"}}
    world, monitor = SectorWorld(parse_scenario(keys), 0), ViewMonitor(get_bundle("compact"))
    indices, is_kept = {}, []
    for frame in [world.advance_frame() for _ in range(150)][::frame_stride]:
        monitor.add_output(frame.list_views()[0], frame.step * FRAME_PERIOD_NS)
        view = monitor.newest.view
        rows = view.tokens["source_row"]
        is_used = rows != NO_ROW
        assert sorted(rows[is_used]) == np.flatnonzero(frame.salience[0]).tolist()
        assert (view.token_bits.view(np.float16)[is_used] == frame.tokens[0, rows[is_used]]).all()
        object_ids, previous = get_token_object_ids(frame)[0, rows], indices
        is_object = is_used & (object_ids != NO_OBJECT) & np.isfinite(view.tokens["variance_m2"])
        indices = {object_ids[index]: index for index in np.flatnonzero(is_object)}
        is_kept += [previous[key] == index for key, index in indices.items() if key in previous]
    assert len(is_kept) > 500 and np.mean(is_kept) > 0.9, np.mean(is_kept)
