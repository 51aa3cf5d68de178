"""The IDs of the intersections that are added to a restored site.

A restore may forget additions whose IDs an archive, a token or a subscriber still uses. So each
generation numbers its additions from its own random start, and no longer from the highest known ID.
"""

from typing import Final

from polefuse.config.configuration import find_restore_frame
from polefuse.config.revisions import identify_branch
from polefuse.config.site import Sector, Site

FIRST_RESTORED_ID: Final = 1_000_000
_START_ID_COUNT: Final = 15_000_000


def find_start_id(site: Site) -> int | None:
    """Return the first ID of the additions to site's generation; None if it was never restored."""
    branch = identify_branch(site)
    return FIRST_RESTORED_ID + branch % _START_ID_COUNT if branch else None


def may_have_former_results(site: Site, sector: Sector, first_frame: int) -> bool:
    """Return whether a forgotten addition can have had an ID of sector since first_frame."""
    if (start_id := find_start_id(site)) is None or find_restore_frame(site) < first_frame:
        return False
    id_count = sum(len(item.used_intersection_ids) for item in site.sectors)
    return any(not 0 <= item.id - start_id < id_count for item in sector.intersections)
