"""Checks that the files, imports and options of an earlier release's manual still work."""

import json
import re
import subprocess
import sys
from pathlib import Path

from polefuse.adapters.controller_file import load_controller_settings
from polefuse.codec.bundle import load_bundle
from polefuse.simulation.scenario_file import load_scenario

LIST_OPTIONS = """
import json, typer
from polefuse.cli.main import COMMAND_SUMMARIES, build_application
def list_options(prefix, command):
    yield prefix
    for parameter in command.params:
        yield from (f"{prefix} {name}" for name in parameter.opts if name.startswith("-"))
    for name, child in getattr(command, "commands", {}).items():
        yield from list_options(f"{prefix} {name}", child)
options = []
for name in COMMAND_SUMMARIES:
    options += list_options(name, typer.main.get_command(build_application(name)).commands[name])
print(json.dumps(options))
"""


def list_python_examples(checkout: Path) -> list[str]:
    text = "".join(path.read_text() for path in sorted(checkout.glob("docs/**/*.md")))
    return re.findall(r"^```python\n(.*?)^```", text, re.MULTILINE | re.DOTALL)


def find_example(checkout: Path, marker: str) -> str:
    return next(example for example in list_python_examples(checkout) if marker in example)


def list_options(python) -> set[str]:
    return set(json.loads(subprocess.check_output([python, "-P", "-c", LIST_OPTIONS])))


def check_interfaces(checkout: Path, old_python: Path) -> None:
    scenario_paths = [*checkout.glob("src/**/scenarios/*.toml"), *checkout.glob("audit/*/*.toml")]
    for path in scenario_paths:
        load_scenario(str(path))
    for path in checkout.glob("src/polefuse/codec/bundles/*"):
        load_bundle(str(path))
    load_controller_settings(checkout / "examples/controller.toml")
    for example in list_python_examples(checkout):
        if "polefuse.simulation" in example:
            subprocess.run([sys.executable, "-P", "-c", example], check=True, capture_output=True)
    removed_options = list_options(old_python) - list_options(sys.executable)
    assert not removed_options, removed_options
    print(f"{len(scenario_paths)} scenarios, the bundles, the controller file and all options work")
