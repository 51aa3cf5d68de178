"""The files that the fitting steps exchange."""

import dataclasses
import pickle
from pathlib import Path
from typing import Any

from polefuse.codec.bundle import ModelBundle, load_bundle, read_parameters, write_parameters
from polefuse.fusion.parameters import FORMAT_VERSION, FilterParameters
from tools.fit_fusion.episodes import Episode


@dataclasses.dataclass(frozen=True)
class Workspace:
    """A directory with recorded episodes, and a fusion.json with the parameters fitted so far."""

    directory: Path

    def read_parameters(self) -> dict[str, Any]:
        return read_parameters(self.directory, "fusion")

    def reset_parameters(self) -> None:
        """Start from the filter's defaults, without networks."""
        sections = {
            "format_version": FORMAT_VERSION,
            "filter": FilterParameters(),
            "networks": None,
        }
        write_parameters(self.directory, "fusion", sections)

    def update_parameters(self, **sections: Any) -> None:
        write_parameters(self.directory, "fusion", self.read_parameters() | sections)

    def load_bundle(self, name: str = "compact", **sections: Any) -> ModelBundle:
        parameters = self.read_parameters() | sections
        return dataclasses.replace(load_bundle(name), fusion_parameters=parameters)

    def save_episode(self, index: int, episode: Episode) -> None:
        self._get_episode_path(index).write_bytes(pickle.dumps(episode))

    def load_episode(self, index: int) -> Episode:
        return pickle.loads(self._get_episode_path(index).read_bytes())

    def _get_episode_path(self, index: int) -> Path:
        return self.directory / f"episode-{index}.pickle"
