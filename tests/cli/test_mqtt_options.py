import subprocess
import sys

import pytest


@pytest.mark.parametrize("host", ["broker..example", "a" * 64 + ".example", "10.0.0.300", ""])
def test_malformed_broker_host_is_refused(tmp_path, host):
    command = [sys.executable, "-m", "polefuse", "mqtt", "0", "--broker", host]
    completed = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert completed.returncode == 2
    assert "is neither an IP address nor a name" in " ".join(completed.stderr.split())
