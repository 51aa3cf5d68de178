"""`polefuse export` at the end of the saved results."""

import asyncio
import subprocess
import sys

from tests.support.client.client import ScriptedReplica, render_line, run_against_replicas


def test_export_waits_for_a_last_frame_that_is_captured_but_undecided(tmp_path, monkeypatch):
    get_result = ScriptedReplica.get_result

    async def decide_after_request(replica, request):
        response = await get_result(replica, request)
        if response.status == 503:
            replica.frames = range(6)
        return response

    async def run_command(client, urls):
        command = f"-m polefuse export 0 a.jsonl --from 4 --to 5 --url {urls[0]}".split()
        return await asyncio.to_thread(subprocess.call, [sys.executable, *command], cwd=tmp_path)

    monkeypatch.setenv("POLEFUSE_TOKEN", "secret")
    monkeypatch.setattr(ScriptedReplica, "get_result", decide_after_request)
    assert run_against_replicas([range(5)], run_command) == 0
    assert (tmp_path / "a.jsonl").read_bytes().splitlines() == [render_line(4), render_line(5)]
