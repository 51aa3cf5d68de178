"""polefuse simulate"""

import re
from pathlib import Path
from typing import Annotated

import typer

from polefuse.cli import report
from polefuse.cli.scenario_options import (
    OutputOption,
    OverridesOption,
    ScenarioArgument,
    handle_run_exit,
)
from polefuse.cli.server_addresses import ServersOption, parse_server_addresses
from polefuse.config.site_directory import SiteDirectory, write_site_directory
from polefuse.errors import InputError
from polefuse.simulation.output_directory import check_output_directory, open_output_directory
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.real.distributed import check_scenario, run_load
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.simulated_site import build_simulated_site

command = typer.Typer(no_args_is_help=True)

SiteOption = Annotated[Path, typer.Option(metavar="DIR", help="Site directory.")]


@command.command("init")
def create_site(
    site: SiteOption,
    servers: ServersOption,
    source: ScenarioArgument = None,
    overrides: OverridesOption = None,
) -> None:
    """Create the site directory of a scenario. Copy it to every server and load machine.

    --servers replaces the scenario's cluster.nodes.
    """
    scenario = load_scenario(source, overrides or ())
    created_site = build_simulated_site(scenario, parse_server_addresses(servers)).complete
    write_site_directory(site, created_site)
    for node in created_site.nodes:
        print(f"On {node.host}: polefuse serve --site {site} --node {node.id} --data DIRECTORY")


@command.command("load")
def generate_load(
    site: SiteOption,
    source: ScenarioArgument = None,
    shard: Annotated[
        str, typer.Option(metavar="I/N", help="Play sectors I, I + N, I + 2N, ...")
    ] = "0/1",
    start_time: Annotated[
        int | None,
        typer.Option(
            help="Unix second at which the warm-up starts; equal on all load machines.",
            show_default="as soon as possible",
        ),
    ] = None,
    output: OutputOption = None,
    overrides: OverridesOption = None,
) -> None:
    """Run the poles, radio and subscribers of some sectors, and print their report."""
    scenario = load_scenario(source, overrides or ())
    sectors = _parse_shard(shard, scenario.sector_count)
    directory = SiteDirectory(site)
    check_scenario(scenario, directory.load_site())
    with handle_run_exit(), ProgressDisplay() as progress:
        check_output_directory(output)
        bundle = prepare_scenario(scenario, progress)
        with open_output_directory(output, scenario) as output_directory:
            run_load(scenario, bundle, directory, sectors, start_time, output_directory, progress)
            progress.close()
            report.run_command(output_directory)


def _parse_shard(shard: str, sector_count: int) -> range:
    match = re.fullmatch(r"([0-9]{1,5})/([0-9]{1,5})", shard)
    if not match or not int(match[1]) < int(match[2]) <= sector_count:
        raise InputError(f"--shard {shard!r}: expected I/N with I < N <= {sector_count} sectors")
    return range(int(match[1]), sector_count, int(match[2]))
