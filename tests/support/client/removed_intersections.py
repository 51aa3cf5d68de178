"""Shared helpers for the tests of removed intersections."""

import asyncio

import pytest

from polefuse.client import RequestError


async def replay_until_removal(client, first_frame):
    frames = []
    with pytest.raises(RequestError, match="was removed"):
        async with asyncio.timeout(20):
            async for result in client.replay_results(1, first_frame):
                frames.append(result.frame)
    return frames
