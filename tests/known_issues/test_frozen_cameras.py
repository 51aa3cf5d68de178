"""A camera whose picture freezes while its encoder keeps running."""

import pytest

from tests.support.camera import draw_scene, list_encoded_faults
from tests.support.known_issues import check_precondition, mark_known_issue


# The encoder's output depends on its version and on the processor.
@mark_known_issue("only an exact repeat of an image counts as frozen", is_deterministic=False)
@pytest.mark.parametrize("has_clock", [False, True])
def test_encoded_frozen_picture_is_found_within_10_s(has_clock):
    """The limit is freeze_timeout_s, two key frame intervals and 1 s."""
    live = [draw_scene(index, 15 + 0.3j * index) for index in range(15)]
    faults = list_encoded_faults(live + 50 * live[-1:], {"crf": "23"}, has_clock)
    check_precondition(not any(faults[: len(live)]), "the live images are accepted")
    assert faults[-1] == "its image is frozen"
