"""P4 for plans whose proposers know arbitrary subsets of the earlier decisions."""

from collections import Counter, defaultdict
from dataclasses import replace
from functools import partial
from random import Random

import msgspec
import pytest

from polefuse.config.site import merge_sectors
from polefuse.constants import GRANT_WINDOW_FRAMES
from polefuse.sector.frame_plan import GrantSet, encode_plan_part
from polefuse.sector.grant_ledger import GrantLedger, select_window_rows, sum_sector_bytes
from tests.support.sector_cluster import Cluster


def play_proposers(settings, known_probability, unknown_is_empty=False):
    """Return each frame's grants, as rows and byte limits, if every plan has a new proposer."""
    random, contents, grants = Random(1), {}, defaultdict(list)
    all_rows = set(range(len(settings.pole_ids)))
    for frame in range(300):
        ledger = GrantLedger()
        for decided_frame, (offsets, content) in list(contents.items())[-2 * GRANT_WINDOW_FRAMES :]:
            if random.random() < known_probability:
                ledger.add_window(decided_frame, offsets, content)
            elif unknown_is_empty:
                ledger.add_window(decided_frame, offsets, b"")
        limits = []
        for budget in settings.budgets:
            share_bytes = budget.pole_share_bytes
            choices = [1, share_bytes, share_bytes, share_bytes + 1, 3 * share_bytes]
            limits += random.choices(choices, k=len(budget.rows))
        frame_rows = ledger.select_frame_rows(frame, settings, all_rows, limits)
        grants[frame] += [(row, limits[row]) for row in frame_rows]
        rows = (
            select_window_rows(frame, settings, all_rows, limits) if random.random() < 0.7 else []
        )
        sector_bytes = sum_sector_bytes(settings, rows, limits)
        offsets = ledger.choose_offsets(frame, has_reserve=random.random() < 0.5)
        contents[frame] = offsets, encode_plan_part(GrantSet(rows, b"", [], sector_bytes, b""))
        for covered_frame in ledger.add_window(frame, *contents[frame]).frames:
            grants[covered_frame] += [(row, limits[row]) for row in rows]
    return grants


def list_violations(settings, grants):
    violations = set()
    for frame, entries in grants.items():
        for budget, sector in zip(settings.budgets, settings.sector.radio_sectors, strict=True):
            pole_ids = {pole.id for pole in sector.poles}
            total_bytes = sum(limit for row, limit in entries if settings.pole_ids[row] in pole_ids)
            if total_bytes + budget.get_hello_bytes(frame) > sector.budget_bytes:
                violations.add("budget")
        if max(Counter(row for row, _ in entries).values(), default=0) > 1:
            violations.add("two grants")
    return violations


@pytest.fixture(scope="module", params=["one sector", "shard"])
def settings(request):
    settings = Cluster(budget_mbit_s=0.4).settings
    if request.param == "one sector":
        return settings
    first, *others = settings.sector.intersections
    change_sector = partial(msgspec.structs.replace, settings.sector)
    sectors = [
        change_sector(intersections=(first,), budget_mbit_s=0.05),
        change_sector(id=1, shard=0, intersections=tuple(others)),
    ]
    return replace(settings, sector=merge_sectors(sectors)[0])


@pytest.mark.parametrize("known_probability", [0, 0.5, 0.9, 1])
def test_grants_fit_the_budget_whatever_the_proposers_know(settings, known_probability):
    grants = play_proposers(settings, known_probability)
    assert sum(map(len, grants.values())) > 900
    assert not list_violations(settings, grants)


def test_proposers_that_take_unknown_windows_as_empty_are_detected(settings):
    grants = play_proposers(settings, 0.9, unknown_is_empty=True)
    assert list_violations(settings, grants) == {"budget", "two grants"}


def test_removed_pole_keeps_the_reserve_for_its_hellos(settings):
    sector = msgspec.structs.replace(settings.sector, removed_pole_ids=(999,))
    changed, period = replace(settings, sector=sector), sector.hello_period
    for frame in range(period):
        old, new = (item.budgets[0].compute_available_bytes(frame) for item in (settings, changed))
        assert old - new == (0 if (frame + 999) % period else 65)
