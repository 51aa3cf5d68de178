import modulefinder
import re
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[2]


def read_requirements(path):
    return set(tomllib.loads((ROOT / path).read_text())["project"]["dependencies"])


def test_pole_distribution_requires_exactly_what_its_modules_import():
    finder = modulefinder.ModuleFinder([str(ROOT / "src")])
    finder.import_hook("polefuse.cli", fromlist=["main", "pole"])
    imported = {name.partition(".")[0] for name in finder.badmodules}
    requirements = read_requirements("deploy/pole/pyproject.toml")
    assert requirements <= read_requirements("pyproject.toml")
    expected = {re.match(r"\w+", requirement)[0] for requirement in requirements}
    assert imported - sys.stdlib_module_names - {"polefuse"} == expected
