"""The files of a local cluster inside a run's output directory."""

from pathlib import Path
from typing import NamedTuple


class ClusterDirectory(NamedTuple):
    path: Path

    @property
    def site_path(self) -> Path:
        return self.path / "site"

    @property
    def archive_path(self) -> Path:
        return self.path / "archive"

    @property
    def archiver_log_path(self) -> Path:
        return self.path / "nodes" / "archiver.log"

    @property
    def fault_board_path(self) -> Path:
        return self.path / "nodes" / "faults"

    def get_data_path(self, node: int) -> Path:
        return self.path / "nodes" / f"node-{node}"

    def get_log_path(self, node: int) -> Path:
        return self.path / "nodes" / f"node-{node}.log"

    def get_snapshot_path(self, event_index: int, node: int) -> Path:
        return self.path / "nodes" / "snapshots" / f"event-{event_index}-node-{node}"
