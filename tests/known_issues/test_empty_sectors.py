"""Sectors that release 0.2.0 emptied."""

from msgspec.structs import replace

from polefuse.replication.membership import Membership
from polefuse.replication.values import Owner
from polefuse.results.packing import pack_abstain
from polefuse.results.rendering import render_results
from polefuse.results.tables import AbstainReason
from polefuse.server.sector.settings import decode_settings
from tests.known_issues.marks import mark_known_issue
from tests.sector.test_empty_sector_epochs import build_empty_epoch


@mark_known_issue("with a later target, the epoch's stored outage outcome is proposed")
def test_upgraded_empty_sector_has_no_outage_rows_while_a_change_is_pending():
    epoch = build_empty_epoch()
    current = epoch.configuration
    ids = decode_settings(current).layout.intersection_ids
    stored = replace(current, outage_outcome=pack_abstain("0" * 32, 0, ids, AbstainReason.OUTAGE))
    membership = Membership(Owner(0, 1), replace(current, revision=current.revision + 1), None)
    outcome = membership.get_outage_outcome(replace(epoch, configuration=stored))
    assert not render_results(outcome, 110)
