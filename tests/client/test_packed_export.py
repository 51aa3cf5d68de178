"""An export from stored outcomes has the same values as one from JSON."""

import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from polefuse.client.export import EXPORT_SCHEMA
from polefuse.client.export_columns import build_export_table
from polefuse.results.batches import decode_batch, select_results
from polefuse.results.coverage import PROVISIONAL_BIT
from polefuse.results.packing import pack_abstain, pack_outcome
from polefuse.results.rendering import render_results
from polefuse.results.tables import AbstainReason
from tests.support.archive.scenes import MIDNIGHT, build_busy_scene
from tests.support.archive.site import TOKEN, ScriptedSite
from tests.support.commands import run_command
from tests.support.outcomes import build_outcome


def render_lines(outcomes):
    return [line for frame, packed in outcomes for line in render_results(packed, frame).values()]


def parse_lines(lines):
    return pa.Table.from_pylist(list(map(json.loads, lines)), EXPORT_SCHEMA)


def test_columns_equal_the_json_of_every_kind_of_outcome():
    provisional = build_outcome(2)
    provisional.unobserved.user_masks[:2] |= PROVISIONAL_BIT
    stored = [
        pack_outcome(item) for item in (build_outcome(1), provisional, build_outcome(3, 4, 0, 0))
    ]
    stored.append(pack_abstain("ab", 0, np.arange(3), AbstainReason.OUTAGE))
    for path in sorted(Path(__file__).parents[1].glob("results/outcome_version_*.json")):
        stored.append(bytes.fromhex(json.loads(path.read_text())["packed"]))
    outcomes = list(enumerate(stored, MIDNIGHT))
    batch, expected = decode_batch(outcomes), parse_lines(render_lines(outcomes))
    assert build_export_table(batch).to_pylist() == expected.to_pylist()
    is_selected = batch.results["intersection"] == 1
    assert build_export_table(select_results(batch, is_selected)) == expected.filter(is_selected)


@pytest.mark.parametrize("suffix", ["parquet", "jsonl"])
def test_all_sectors_are_exported_around_lost_frames(tmp_path, monkeypatch, suffix):
    monkeypatch.setenv("POLEFUSE_TOKEN", TOKEN)
    outcomes = build_busy_scene(MIDNIGHT, 2).list_outcomes(range(MIDNIGHT, MIDNIGHT + 700))
    with ScriptedSite(outcomes, sector_count=2) as site:
        site.gaps = [
            [("expired", range(MIDNIGHT + 5)), ("lost", range(MIDNIGHT + 590, MIDNIGHT + 610))]
        ] * 3
        site.max_response_frames, site.down_replicas = 250, {2}

        def run_export(text, first_offset, last_offset=699):
            options = f"--from={MIDNIGHT + first_offset}", f"--to={MIDNIGHT + last_offset}"
            return run_command(
                "export", text, tmp_path / f"a.{suffix}", *options, f"--url={site.urls[0]}"
            )

        assert "has expired" in run_export("all", 4).stderr
        assert "no sector 2" in run_export("sector:2", 5).stderr
        assert (
            run_export("all", 5).stderr.count(
                f"frames {MIDNIGHT + 590} to {MIDNIGHT + 609} are lost"
            )
            == 2
        )
    lines = render_lines(outcomes[5:590] + outcomes[610:]) * 2
    if suffix == "jsonl":
        assert (tmp_path / "a.jsonl").read_bytes().splitlines() == lines
    else:
        assert pq.read_table(tmp_path / "a.parquet").to_pylist() == parse_lines(lines).to_pylist()


def test_long_range_of_one_intersection_is_read_from_its_sector(tmp_path, monkeypatch):
    monkeypatch.setenv("POLEFUSE_TOKEN", TOKEN)
    outcomes = build_busy_scene(MIDNIGHT, 5).list_outcomes(range(MIDNIGHT, MIDNIGHT + 3000))
    with ScriptedSite(outcomes) as site:
        for name in ("a.jsonl", "a.parquet"):
            options = f"--from={MIDNIGHT}", f"--to={MIDNIGHT + 2999}", f"--url={site.urls[0]}"
            assert (
                "wrote 3,000 results"
                in run_command("export", "id:1", tmp_path / name, *options).stdout
            )
    lines = render_lines(outcomes)[1::2]
    assert (tmp_path / "a.jsonl").read_bytes().splitlines() == lines
    assert pq.read_table(tmp_path / "a.parquet").to_pylist() == parse_lines(lines).to_pylist()
