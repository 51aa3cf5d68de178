"""The corridor's report, as text, JSON, and HTML with a plot."""

import html
import statistics
from pathlib import Path
from typing import Final

import msgspec
from matplotlib.figure import Figure

from polefuse.simulation.corridor.experiment import Experiment

OUTPUT_NAMES: Final = ("report.json", "report.html", "delays.png")
_BASELINE_NAME: Final = "Ideal detectors"
_DELAY_TITLES: Final = {
    "other_s": "Other vehicles",
    "bus_s": "Buses",
    "bus_signal_s": "Buses, at signals",
}


def _list_delays_s(experiment: Experiment, name: str, field: str) -> list[float]:
    delays = [outcome.delays for outcome in experiment.outcomes[name]]
    if field == "bus_signal_s":
        pairs = zip(delays, experiment.free_delays_s, strict=True)
        return [item.bus_s - free_s for item, free_s in pairs]
    return [getattr(item, field) for item in delays]


def _build_table(experiment: Experiment) -> list[list[str]]:
    """Each change is against ideal detectors, with its range over the seeds."""
    rows = [["Control", *(text for title in _DELAY_TITLES.values() for text in (title, "Change"))]]
    for name in experiment.outcomes:
        rows.append([name])
        for field in _DELAY_TITLES:
            delays_s = _list_delays_s(experiment, name, field)
            base_s = _list_delays_s(experiment, _BASELINE_NAME, field)
            changes = [own / base - 1 for own, base in zip(delays_s, base_s, strict=True)]
            mean_change = sum(delays_s) / sum(base_s) - 1
            change = f"{mean_change:+.1%} ({min(changes):+.0%} to {max(changes):+.0%})"
            rows[-1] += [f"{statistics.fmean(delays_s):.1f} s", change * (name != _BASELINE_NAME)]
    return rows


def _describe_experiment(experiment: Experiment) -> str:
    plan, outcomes = experiment.plan, experiment.outcomes
    delays = [outcome.delays for outcome in outcomes[_BASELINE_NAME]]
    unfinished_count = sum(
        item.delays.unfinished_count for items in outcomes.values() for item in items
    )
    return (
        f"Mean delay per trip of {sum(item.bus_count for item in delays)} buses and "
        f"{sum(item.other_count for item in delays)} other vehicles, in {len(delays)} seed(s). "
        "Changes are against ideal detectors, with their range over the seeds. The cycle is "
        f"{plan.cycle_s:g} s. {unfinished_count} trip(s) did not finish."
        " The delay at signals excludes the "
        f"{statistics.fmean(experiment.free_delays_s):.1f} s that buses lose if all are green."
        " The controller is simulated."
    )


def format_report(experiment: Experiment) -> str:
    """Return the report as text."""
    rows = _build_table(experiment)
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    lines = ("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)
    return "\n".join([*lines, "", _describe_experiment(experiment)])


def _plot_delays(experiment: Experiment, path: Path) -> None:
    figure = Figure((13, 4), layout="constrained")
    panels = figure.subplots(1, len(_DELAY_TITLES), sharey=True)
    for axes, (field, title) in zip(panels, _DELAY_TITLES.items(), strict=True):
        for name in reversed(experiment.outcomes):
            delays_s = _list_delays_s(experiment, name, field)
            color = "tab:blue" if name.startswith("polefuse") else "silver"
            axes.barh(name, statistics.fmean(delays_s), color=color)
            axes.plot(delays_s, [name] * len(delays_s), "k.")
        axes.set(title=title, xlabel="Delay per trip (s); each dot is one seed")
    figure.savefig(path, dpi=100)


def write_report(experiment: Experiment, output_directory: Path) -> None:
    """Write the files of OUTPUT_NAMES."""
    json_path, html_path, plot_path = (output_directory / name for name in OUTPUT_NAMES)
    runs = {
        name: [outcome.delays._asdict() | {"counts": outcome.counts} for outcome in outcomes]
        for name, outcomes in experiment.outcomes.items()
    }
    plan, free_delays_s = experiment.plan._asdict(), experiment.free_delays_s
    content = msgspec.json.encode({"plan": plan, "runs": runs, "free_bus_s": free_delays_s})
    json_path.write_bytes(msgspec.json.format(content))
    _plot_delays(experiment, plot_path)
    rows = ("".join(f"<td>{html.escape(cell)}" for cell in row) for row in _build_table(experiment))
    html_path.write_text(
        '<!doctype html><html lang="en"><meta charset="utf-8"><title>polefuse corridor</title>'
        "<style>body{font-family:sans-serif}td{padding:2px 12px}tr:first-child{font-weight:bold}"
        f"</style><h1>Corridor</h1><p>{html.escape(_describe_experiment(experiment))}</p>"
        f"<table><tr>{'<tr>'.join(rows)}</table>"
        f'<img src="{plot_path.name}" alt="The delays of the table">'
    )
