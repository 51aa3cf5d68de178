"""The process that applies a scenario's site events, as `polefuse site` does."""

import time

from polefuse.admin.connection import SiteConnection
from polefuse.admin.rollout import upload_bundle
from polefuse.admin.site_changes import change_site
from polefuse.config.site_directory import SiteDirectory
from polefuse.constants import SECOND_NS
from polefuse.simulation.sector_context import SectorContext


def apply_site_changes(context: SectorContext, directory: SiteDirectory) -> None:
    """Start each change at its time, or when the previous change has finished."""
    for offset_ns, target, bundle_archive in context.history.changes:
        if (time_ns := context.start_ns + offset_ns) < context.end_ns:
            time.sleep(max(time_ns - context.read_time_ns(), 0) / SECOND_NS)
            connection = SiteConnection(directory, lambda _: None)
            if bundle_archive:
                upload_bundle(connection, bundle_archive)
            change_site(connection, target)
