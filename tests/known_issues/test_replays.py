"""Replays that omit saved results."""

import asyncio
import contextlib

from polefuse.client import RequestError
from tests.client.test_replay import FIRST_FRAME, open_site
from tests.known_issues.marks import mark_known_issue


@mark_known_issue("the first served frame without a removed intersection ends its replay")
def test_replay_of_a_removed_intersection_continues_after_a_forgotten_epoch():
    service_frames, frames = [*range(FIRST_FRAME, 105), *range(180, 186)], []

    async def replay():
        async with open_site([101], is_removed=True) as ([replica], client):
            replica.driver.service_frames = service_frames
            replica.driver.publish_frame(200)
            with contextlib.suppress(RequestError):
                async for result in client.replay_results(1, FIRST_FRAME, 185):
                    frames.append(result.frame)

    asyncio.run(replay())
    assert frames == service_frames
