import contextlib
import json
import modulefinder
import os
import re
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import pytest

from polefuse.config.pole_file import PoleFile, format_pole_file
from polefuse.wire.view_code import ViewState
from tests.support.pole.runner import KEY, POLE, MockReplica

ROOT = Path(__file__).parents[2]


def read_requirements(path):
    return set(tomllib.loads((ROOT / path).read_text())["project"]["dependencies"])


def read_camera_extra(path):
    return tomllib.loads((ROOT / path).read_text())["project"]["optional-dependencies"]["camera"]


def test_pole_distribution_requires_exactly_what_its_modules_import():
    finder = modulefinder.ModuleFinder([str(ROOT / "src")])
    finder.import_hook("polefuse.cli", fromlist=["main", "pole"])
    imported = {name.partition(".")[0] for name in finder.badmodules}
    requirements = read_requirements("deploy/pole/pyproject.toml")
    assert requirements <= read_requirements("pyproject.toml")
    expected = {re.match(r"\w+", requirement)[0] for requirement in requirements}
    assert read_camera_extra("deploy/pole/pyproject.toml") == read_camera_extra("pyproject.toml")
    expected |= {"av", "cv2", "onnxruntime"}
    assert imported - sys.stdlib_module_names - {"polefuse"} == expected


def install_distribution(project_directory, output_directory):
    """Build and install a wheel. Return its command, and an environment that imports only it."""
    options = ["--no-index", "--no-deps", "--no-build-isolation", "--target", output_directory]
    subprocess.run(
        [sys.executable, "-m", "pip", "install", *options, project_directory], check=True
    )
    environment = os.environ | {"PYTHONPATH": str(output_directory)}
    script = "import polefuse; print(polefuse.__file__)"
    module_path = subprocess.check_output(
        [sys.executable, "-c", script], env=environment, text=True
    )
    assert Path(module_path.strip()).is_relative_to(output_directory)
    return output_directory / "bin/polefuse", environment


def list_files(directory):
    paths = (path for path in directory.rglob("*") if "__pycache__" not in path.parts)
    return {path.relative_to(directory) for path in paths if path.is_file()}


@pytest.mark.parametrize("project", [".", "deploy/pole"])
def test_installed_agent_uploads_detections(project, tmp_path):
    command, environment = install_distribution(ROOT / project, tmp_path / "installed")
    replica = MockReplica(0)
    pole_file = PoleFile(
        pole=POLE,
        name="north",
        sector=0,
        phase_ms=0,
        bundle="detections",
        key_hex=KEY.secret.hex(),
        replicas=(replica.address,),
        hello_period=5,
    )
    (tmp_path / "pole.toml").write_text(format_pole_file(pole_file))
    arguments = [command, "pole", "pole.toml", "--prepare"]
    subprocess.run(arguments, cwd=tmp_path, env=environment, check=True)
    arguments = [command, "pole", "pole.toml", "--detections"]
    options = {"cwd": tmp_path, "env": environment, "stdin": subprocess.PIPE, "text": True}
    with replica.socket, subprocess.Popen(arguments, **options) as process:
        replica.socket.settimeout(1)
        try:
            while process.poll() is None:
                line = json.dumps({"time_s": time.time(), "detections": []})
                print(line, file=process.stdin, flush=True)
                with contextlib.suppress(TimeoutError):
                    if replica.receive_view_code("detections", 8) < ViewState.NO_NEW_IMAGE:
                        break
        finally:
            process.terminate()
    assert process.returncode == 0


def test_installed_full_distribution_has_every_file_and_plays_a_scenario(tmp_path):
    command, environment = install_distribution(ROOT, tmp_path / "installed")
    assert list_files(tmp_path / "installed/polefuse") == list_files(ROOT / "src/polefuse")
    arguments = [command, "run", "--clock", "virtual", "--set", "duration_s=0.1"]
    subprocess.run(arguments, cwd=tmp_path, env=environment, check=True)
