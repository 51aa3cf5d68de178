"""The epoch of an empty sector states nothing about its removed intersection."""

from msgspec.structs import replace

from polefuse.replication.membership import Membership
from polefuse.replication.values import Owner
from polefuse.server.sector.centres import find_centre_period
from tests.client.test_replay import ScriptedDriver


def build_empty_epoch():
    driver = ScriptedDriver(100)
    driver.remove_intersection(105, remaining_ids=())
    return driver.epochs[0]


def test_empty_sector_has_no_centres():
    epoch = build_empty_epoch()
    assert find_centre_period(lambda _: epoch, 110, 110).centres == {}


def test_outage_outcome_of_an_earlier_release_is_replaced_for_the_same_settings():
    epoch = build_empty_epoch()
    target = epoch.configuration
    membership = Membership(Owner(0, 1), target, None)
    stored = replace(target, outage_outcome=b"with a row")
    for configuration, expected in [
        (stored, target),
        (replace(stored, revision=stored.revision + 1), stored),
        (replace(stored, payload=b"other settings"), stored),
    ]:
        outcome = membership.get_outage_outcome(replace(epoch, configuration=configuration))
        assert outcome == expected.outage_outcome
