"""Backups of data directories that version 0.2.0 wrote."""

import tarfile

from polefuse.replication.limits import MAX_UNSAVED_FRAMES
from polefuse.server.backup import back_up_node
from polefuse.server.sector_backup import SavedReplica
from tests.known_issues.marks import mark_known_issue
from tests.server.test_backup import ARCHIVE_PATH


@mark_known_issue("without a run record, each sector is judged by its own newest frame")
def test_backup_reports_a_lagging_sector_without_a_run_record(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    problems = back_up_node(tmp_path / "node-0", tmp_path / "backup").problems
    stop_frames = [SavedReplica(path).stop_frame for path in tmp_path.glob("backup/sector-*")]
    assert problems or max(stop_frames) - min(stop_frames) <= MAX_UNSAVED_FRAMES
