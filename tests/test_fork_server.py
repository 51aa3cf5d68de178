"""A forked command behaves like one in a new interpreter."""

import os
import signal
import subprocess

import pytest

from tests.support.fork_server import COMMAND, ForkedProcess, run_process, start_process

pytestmark = pytest.mark.wall_clock


@pytest.mark.parametrize("arguments", [["--version"], ["status"], ["serve", "--unknown"]])
def test_forked_command_has_the_status_and_output_of_the_executable(arguments, tmp_path):
    command, environment = [*COMMAND, *arguments], os.environ | {"POLEFUSE_SITE": str(tmp_path)}
    expected = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert vars(run_process(command, environment)) == vars(expected)


def test_forked_command_leads_its_process_group_and_reports_its_signal(tmp_path):
    os.mkfifo(tmp_path / "site.toml")  # Reading it blocks.
    process = start_process([*COMMAND, "status", "--site", tmp_path])
    try:
        assert isinstance(process, ForkedProcess)
        assert os.getpgid(process.pid) == process.pid
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(0.3)
    finally:
        process.kill()
    assert process.wait() == -signal.SIGKILL
