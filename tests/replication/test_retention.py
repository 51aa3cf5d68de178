"""Only a retention period that two members agree on expires history."""

import pytest
from msgspec.structs import replace

from polefuse.constants import SECOND_NS
from tests.replication.test_acceptor import CONFIGURATION, FRAME, ScriptedGroup


@pytest.mark.parametrize(
    ("fields", "expected_frame"), [({}, FRAME - 101), ({"target_checksum": 1}, 0)]
)
def test_lower_retention_of_an_outdated_site_file_expires_nothing(fields, expected_frame):
    group = ScriptedGroup(replace(CONFIGURATION, revision=2, retention_frames=100))
    group.now_ns += SECOND_NS
    for node in (1, 2):
        group.send_heartbeat(node, served_bounds=[0, FRAME], **fields)
    group.replica.handle_timer(group.now)
    assert group.replica.get_status(group.now).first_retained_frame == expected_frame
