import asyncio
import time

import pytest

from polefuse.replication.load.worker_load import WorkerLoad
from polefuse.server.api.throttle import BackgroundThrottle


def test_event_loop_runs_between_any_two_slow_requests():
    events = []

    async def handle_request(throttle):
        await throttle.acquire_slice()
        time.sleep(0.001)
        events.append("r")

    async def run_requests():
        throttle = BackgroundThrottle(WorkerLoad(), lambda: 1.0)
        requests = asyncio.gather(*(handle_request(throttle) for _ in range(20)))
        while not requests.done():
            await asyncio.sleep(0)
            events.append("-")

    asyncio.run(run_requests())
    assert events.count("r") == 20
    assert "rr" not in "".join(events)


@pytest.mark.parametrize("task_count", [1, 8])
def test_tasks_together_use_no_more_than_their_share(task_count):
    async def compute_slices(throttle):
        for _ in range(80 // task_count):
            await throttle.acquire_slice()
            time.sleep(0.001)

    async def run_tasks():
        throttle = BackgroundThrottle(WorkerLoad(), lambda: 0.2)
        await asyncio.gather(*(compute_slices(throttle) for _ in range(task_count)))

    start_s = time.monotonic()
    asyncio.run(run_tasks())
    assert 0.080 / (time.monotonic() - start_s) < 0.24
