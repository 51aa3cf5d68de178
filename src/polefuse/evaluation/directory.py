"""Evaluation of a run's output directory."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import pyarrow as pa

from polefuse.errors import InputError
from polefuse.evaluation.html_report import render_html
from polefuse.evaluation.reading import list_sectors, open_directory
from polefuse.evaluation.report import Report, ServerUsage, build_report
from polefuse.evaluation.summary import load_summary, save_summary, summarize_sector
from polefuse.parallel import exit_with_parent

_MAX_PROCESS_COUNT = 16
_SUMMARY_PATTERN = "summaries/sector-*.npz"
_SERVERS_PATH = "summaries/servers.json"


def evaluate_directory(output_directory: Path) -> Report:
    """Score and check a run, and write report.json, report.html and summaries/.

    A sector with records is always evaluated again. A sector without records is taken from
    summaries/, so machines can exchange those small files instead of their records. A directory
    that has neither is taken to hold the shards of one run, at any depth.
    """
    if not output_directory.is_dir():
        raise InputError(f"{output_directory}: no such directory")
    try:
        _summarize_records(output_directory)
    except pa.ArrowException as error:
        raise InputError(f"cannot read the records in {output_directory}: {error}") from error
    paths = _find_summaries(output_directory)
    with ThreadPoolExecutor() as executor:
        summaries = list(executor.map(load_summary, paths))
    summaries.sort(key=lambda summary: summary.statistics.sector)
    shards = sorted({path.parents[1] for path in paths})
    report = build_report(summaries, [usage for shard in shards for usage in _load_servers(shard)])
    (output_directory / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(report)))
    (output_directory / "report.html").write_text(render_html(report, summaries), encoding="utf-8")
    return report


def _write_summary(output_directory: Path, sector: int) -> None:
    path = output_directory / _SUMMARY_PATTERN.replace("*", str(sector))
    save_summary(summarize_sector(open_directory(output_directory), sector), path)


def _summarize_records(output_directory: Path) -> None:
    datasets = open_directory(output_directory)
    if sectors := list_sectors(datasets):
        process_count = min(len(sectors), len(os.sched_getaffinity(0)), _MAX_PROCESS_COUNT)
        context = multiprocessing.get_context("fork")
        with ProcessPoolExecutor(process_count, context, exit_with_parent) as executor:
            list(executor.map(partial(_write_summary, output_directory), sectors))
    if servers := datasets["servers"].to_table().to_pylist():
        path = output_directory / _SERVERS_PATH
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(msgspec.json.encode(servers))


def _find_summaries(directory: Path) -> list[Path]:
    paths = sorted(directory.glob(_SUMMARY_PATTERN)) or sorted(directory.rglob(_SUMMARY_PATTERN))
    if not paths:
        raise InputError(f"{directory} has neither records/frames/*.parquet nor summaries")
    paths_by_name: dict[str, Path] = {}
    for path in paths:
        if (other_path := paths_by_name.setdefault(path.name, path)) != path:
            raise InputError(f"{other_path} and {path} describe the same sector; expected one run")
    return paths


def _load_servers(shard_directory: Path) -> list[ServerUsage]:
    path = shard_directory / _SERVERS_PATH
    if not path.exists():
        return []
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[ServerUsage])
    except msgspec.DecodeError as error:
        raise InputError(f"cannot read {path}: {error}") from error
