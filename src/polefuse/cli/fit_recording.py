"""The part of `polefuse fit` that fits a recording and prints its held-out figures."""

import math
from pathlib import Path

from rich import box
from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

from polefuse.constants import FRAMES_PER_SECOND
from polefuse.evaluation.text_report import describe_comparison
from polefuse.simulation.replay.files import load_recording
from polefuse.simulation.replay.site_fit import SiteFit, fit_site, save_site_fit

_CLOCK_TOLERANCE_S = 0.03


def _format_figure(value: float, template: str) -> str:
    return "-" if math.isnan(value) else template.format(value)


def _build_sensor_table(fit: SiteFit) -> Table:
    headers = (
        "Pole",
        "Sensor",
        "Latency ms",
        "Field deg",
        "Matched",
        "Along m",
        "Across m",
        "Ratio",
    )
    start_s, end_s = (fit.held_out_steps[index] / FRAMES_PER_SECOND for index in (0, -1))
    table = Table(
        *(Column(header, justify="right") for header in headers),
        title=f"Held out: {start_s:g} to {end_s:g} s",
        caption="Matched: confident detections that have a true object. Along, Across: their error "
        "relative to the line of sight. Ratio: squared error over variance; 1 is calibrated.",
        box=box.SIMPLE_HEAD,
    )
    calibrations = {(item.pole, item.sensor): item for item in fit.calibrations}
    for (pole, sensor), quality in fit.qualities.items():
        item = calibrations.get((pole, sensor))
        table.add_row(
            str(pole),
            Text(sensor),
            f"{1000 * item.latency_s:.0f}" if item else "not fitted",
            f"{math.degrees(item.field_width_rad):.0f}" if item else "-",
            _format_figure(quality.matched_fraction, "{:.0%}"),
            _format_figure(quality.radial_error_m, "{:.2f}"),
            _format_figure(quality.tangential_error_m, "{:.2f}"),
            _format_figure(quality.variance_ratio, "{:.1f}"),
        )
    return table


def fit_recording(directory: Path, output_directory: Path) -> None:
    """Write the bundle of the recording in directory."""
    with Console(stderr=True).status("Reading the recording") as status:
        fit = fit_site(load_recording(directory), status.update)
    save_site_fit(fit, output_directory)
    Console().print(_build_sensor_table(fit))
    for item in fit.calibrations:
        if item.is_excluded:
            print(f"Pole {item.pole}: {item.sensor!r:.60} disagrees with the truth and is excluded")
        elif item.latency_s < -_CLOCK_TOLERANCE_S:
            print(f"Pole {item.pole}: the clock of {item.sensor!r:.60} is behind; synchronize it")
    print("\nmAP in the held-out time, without a radio")
    for label, scores in describe_comparison(fit.score.accuracy, fit.baselines).items():
        print(f"  {label:26}{scores}")
    print("\nMissed, false and misclassified objects per 100 in the held-out time, at score 0.5")
    for label, score in ("This bundle", fit.score), ("Shipped bundle", fit.shipped_score):
        print(f"  {label:26}{score.errors_per_100:.1f}")
    if fit.is_shipped:
        print("The calibration did not beat the shipped values, so the bundle keeps those.")
