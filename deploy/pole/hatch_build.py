"""Selects the files of the pole's distribution by following the imports of its commands."""

import modulefinder
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"


class PoleFilesHook(BuildHookInterface):
    def initialize(self, version, build_data):
        package = SOURCE_DIRECTORY / "polefuse"
        finder = modulefinder.ModuleFinder([str(SOURCE_DIRECTORY)])
        finder.import_hook("polefuse.cli", fromlist=["main", "pole", "camera"])
        finder.import_hook("polefuse.pole", fromlist=["*"])
        paths = [Path(module.__file__) for module in finder.modules.values() if module.__file__]
        # A module's data files lie beside it, except for the bundles.
        siblings = (path for module_path in paths for path in module_path.parent.iterdir())
        data_paths = {path for path in siblings if path.is_file() and path.suffix != ".py"}
        for path in [*paths, *sorted(data_paths), *package.glob("codec/bundles/*/*")]:
            build_data["force_include"][str(path)] = str(path.relative_to(SOURCE_DIRECTORY))
