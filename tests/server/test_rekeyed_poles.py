"""A rollout while a pole awaits its new key file."""

from types import SimpleNamespace

from polefuse.admin.rollout import _list_lagging_poles


def test_unheard_pole_with_a_new_key_may_still_use_the_previous_bundle():
    state = SimpleNamespace(
        replica=SimpleNamespace(newest_decided_frame=1000, first_retained_frame=900),
        decided_frame_count=1000,
        unheard_poles=(1, 2),
        lagging_bundle_poles=(),
    )
    assert _list_lagging_poles(state, rekeyed_ids={0, 1}) == [1]
