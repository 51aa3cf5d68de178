"""Shared helpers for the tests of replay."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from polefuse.client import Client
from polefuse.config.pole_edits import fill_empty_sector
from polefuse.config.topology import ReplicaUrl, SectorRoute
from polefuse.replication.interface import ReadAnswer, ReadStatus
from polefuse.results.packing import pack_abstain
from polefuse.results.rendering import render_results
from polefuse.results.tables import AbstainReason
from polefuse.sector.settings import build_sector_settings, decode_settings
from polefuse.server.api.live_feed import LiveFeed
from polefuse.storage.values import Epoch
from tests.support.client.shared_streams import ReplicaServer, build_outcome
from tests.support.sites import build_test_site

FIRST_FRAME = 100
SITE = build_test_site()
RESULTS = "/v1/intersections/1/results"


class ScriptedDriver:
    """Holds the frames up to newest_frame. Intersection 1 exists in service_frames."""

    def __init__(self, newest_frame):
        self.feed, self.expiry_frame, self.read_delay_s = LiveFeed(), 0, 0
        self.service_frames, self.outage_frames = range(10**9), ()
        self.epochs, self.stale_frames, self.live_epoch = [], (), None
        self.publish_frame(newest_frame)

    def build_outcome(self, frame):
        epoch = self.get_epoch(frame)
        if epoch and (settings := decode_settings(epoch.configuration)).is_empty:
            return settings.build_abstain("", AbstainReason.NO_EVIDENCE)
        ids = [0, 1] if frame in self.service_frames else [0]
        if frame in self.outage_frames:
            return pack_abstain("0" * 32, 0, np.array(ids), AbstainReason.OUTAGE)
        return build_outcome(ids)

    def publish_frame(self, frame):
        self.feed.publish_outcome(frame, self.build_outcome(frame))

    def find_slow_member(self):
        return None

    def get_epoch(self, frame):
        return next((item for item in self.epochs[::-1] if item.first_frame <= frame), None)

    def is_frame_stale(self, frame):
        return frame in self.stale_frames

    def knows_stale_frames(self, last_frame):
        return True

    def remove_intersection(self, first_frame, remaining_ids=(0,)):
        """Add the epoch from whose first_frame on intersection 1 is removed."""
        sector = SITE.sectors[0]
        sector = replace(
            sector,
            intersections=tuple(item for item in sector.intersections if item.id in remaining_ids),
            removed_intersection_ids=(1,),
            removed_pole_ids=(999,),
        )
        settings = build_sector_settings(SITE, fill_empty_sector(sector))
        self.epochs.append(Epoch(first_frame, settings.build_configuration("0" * 32)))

    def get_replication_status(self):
        return SimpleNamespace(first_retained_frame=self.expiry_frame)

    async def read_outcomes(self, frame, count):
        await asyncio.sleep(self.read_delay_s)
        if frame < FIRST_FRAME:
            return ReadAnswer(0, frame, ReadStatus.BEFORE_START, [], FIRST_FRAME)
        if frame < self.expiry_frame:
            return ReadAnswer(0, frame, ReadStatus.EXPIRED, [])
        frames = range(frame, min(frame + count, self.feed.newest_frame + 1))
        status = ReadStatus.FOUND if frames else ReadStatus.UNKNOWN
        return ReadAnswer(0, frame, status, list(map(self.build_outcome, frames)))


@asynccontextmanager
async def open_site(newest_frames, is_removed=False):
    render_results(build_outcome([0]), 0)  # compiles the kernels before any timeout runs
    async with AsyncExitStack() as stack:
        replicas = [ReplicaServer() for _ in newest_frames]
        for replica, frame in zip(replicas, newest_frames, strict=True):
            replica.driver = replica.drivers[0] = ScriptedDriver(frame)
            await stack.enter_async_context(replica.server)
        urls = [ReplicaUrl(node, replica.url) for node, replica in enumerate(replicas)]
        for replica in replicas:
            replica.results.routes[1] = SectorRoute(0, 0, urls, is_removed)
        client = await stack.enter_async_context(Client([item.url for item in urls], "unlimited"))
        async with asyncio.timeout(40):
            yield replicas, client
