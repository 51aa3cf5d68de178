"""Shared helpers for the tests of virtual run."""

import contextlib

from polefuse.evaluation.reading import open_directory
from polefuse.evaluation.report import build_report
from polefuse.simulation.preparation import load_inputs
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.virtual.runner import VirtualRun, summarize_scenario

ONE_INTERSECTION = {"duration_s": 3, "site": {"intersections": 1}}


@contextlib.contextmanager
def play_document(document, output_directory=None, process_count=1):
    scenario = parse_scenario(document)
    run = VirtualRun(scenario, load_inputs(scenario), output_directory, process_count=process_count)
    with contextlib.closing(run):
        run.play_scenario(ProgressDisplay(is_quiet=True))
        yield run


def record_tables(document, output_directory, process_count=1):
    with play_document(document, output_directory, process_count):
        return {name: item.to_table() for name, item in open_directory(output_directory).items()}


def compute_report(document):
    return build_report(summarize_scenario(parse_scenario(document), process_count=1))
