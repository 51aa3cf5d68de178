"""Shared helpers for the tests of shared streams."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest import mock

import numpy as np
from aiohttp import test_utils

from polefuse.config.access import hash_token
from polefuse.config.topology import ReplicaUrl, SectorRoute
from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.results.packing import pack_abstain
from polefuse.results.tables import AbstainReason
from polefuse.server.api.application import build_application
from polefuse.server.api.authorization import Authorizer
from polefuse.server.api.live_feed import LiveFeed
from polefuse.server.api.node_endpoints import NodeEndpoints
from polefuse.server.api.results import ResultEndpoints
from polefuse.server.api.throttle import BackgroundThrottle

SCOPES = {"unlimited": (), "limited": (0, 2, 9), "foreign": (9,)}


def build_outcome(ids):
    return pack_abstain("0" * 32, 0, np.array(ids), AbstainReason(1))


class ReplicaServer:
    def __init__(self):
        self.drivers = {
            sector: SimpleNamespace(
                feed=LiveFeed(),
                live_epoch=None,
                get_epoch=lambda _: None,
                find_slow_member=lambda: None,
            )
            for sector in (0, 1)
        }
        throttle, authorizer = BackgroundThrottle(WorkerLoad(), lambda: 1.0), Authorizer()
        tokens = [
            SimpleNamespace(
                expires_at=None,
                sha256=hash_token(name),
                name=name,
                role="subscriber",
                intersections=ids,
            )
            for name, ids in SCOPES.items()
        ]
        authorizer.set_access_list(SimpleNamespace(tokens=tokens), [])
        self.authorizer = authorizer
        self.results = ResultEndpoints(self.drivers, throttle)
        node, bundles = mock.AsyncMock(NodeEndpoints), mock.AsyncMock()
        self.server = test_utils.TestServer(
            build_application(authorizer, node, self.results, bundles, throttle)
        )

    @property
    def url(self):
        return f"http://127.0.0.1:{self.server.port}"

    def set_intersections(self, sector, ids, removed_ids=()):
        self.drivers[sector].intersection_ids = ids
        for key in (*ids, *removed_ids):
            replicas = [ReplicaUrl(0, self.url)]
            self.results.routes[key] = SectorRoute(sector, 0, replicas, key in removed_ids)

    async def publish_frames(self):
        for frame in itertools.count():
            for driver in self.drivers.values():
                driver.feed.publish_outcome(frame, build_outcome(driver.intersection_ids))
            await asyncio.sleep(0.05)
