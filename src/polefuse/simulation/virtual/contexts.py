"""The fixed start time and keys of a virtual run."""

from datetime import UTC, datetime

from polefuse.codec.bundle import ModelBundle
from polefuse.config.access import ROOT_KEY_BYTES, AccessList, derive_pole_keys
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.simulation.scenario import Scenario
from polefuse.simulation.sector_context import SectorContext, build_contexts
from polefuse.simulation.simulated_site import build_unaddressed_site
from polefuse.simulation.world.grid import list_pole_ids

_WARM_UP_UNIX_S = 1_800_000_000
_SITE_AGE_S = 60


def build_virtual_contexts(scenario: Scenario, bundle: ModelBundle) -> list[SectorContext]:
    created_at = datetime.fromtimestamp(_WARM_UP_UNIX_S - _SITE_AGE_S, UTC)
    history = build_unaddressed_site(scenario, created_at)
    pole_keys = derive_pole_keys(bytes(ROOT_KEY_BYTES), AccessList(), list_pole_ids(scenario))
    return build_contexts(scenario, history, bundle, pole_keys, _WARM_UP_UNIX_S * FRAMES_PER_SECOND)
