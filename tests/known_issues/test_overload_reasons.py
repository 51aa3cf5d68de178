"""The reason that is saved for frames that no replica proposed in time."""

from polefuse.results.tables import AbstainReason
from tests.support.known_issues import mark_known_issue
from tests.support.sector.shedding import pause_two_nodes


@mark_known_issue("a worker cannot tell a short pause from a wait for CPU time")
def test_brief_pause_of_two_nodes_is_not_saved_as_an_overload():
    assert AbstainReason.OVERLOAD not in pause_two_nodes(10)
