"""polefuse up"""

import os
import shlex

from polefuse.cli.scenario_options import (
    ArchiveOption,
    OutputOption,
    OverridesOption,
    ScenarioArgument,
    handle_run_exit,
)
from polefuse.config.site import Site
from polefuse.server.dashboard.endpoints import STUDIES_URL_VARIABLE
from polefuse.simulation.output_directory import check_output_directory, open_output_directory
from polefuse.simulation.preparation import prepare_scenario
from polefuse.simulation.progress import ProgressDisplay
from polefuse.simulation.real.cluster_directory import ClusterDirectory
from polefuse.simulation.real.launcher import run_real
from polefuse.simulation.scenario_file import load_scenario


def run_command(
    source: ScenarioArgument = None,
    output: OutputOption = None,
    overrides: OverridesOption = None,
    has_archive: ArchiveOption = True,
) -> None:
    """Run a local cluster with simulated poles until SIGINT or SIGTERM, without records.

    A node that dies stays down, and the others carry on.
    """
    scenario = load_scenario(source, overrides or ())

    def announce_site(site: Site, token: str) -> None:
        site_path = shlex.quote(str(ClusterDirectory(output_directory).site_path))
        progress.close()
        print(f"Dashboard: {site.nodes[0].get_api_url()}/#token={token}")
        if has_archive:
            print(f"Studies:   {os.environ[STUDIES_URL_VARIABLE]}/#token={token}")
        print(f"Results:   polefuse subscribe 0 --site {site_path}")
        print(f"Status:    polefuse status --site {site_path}")
        print("Press Ctrl-C to stop.", flush=True)

    with handle_run_exit(stop_exit_code=0), ProgressDisplay() as progress:
        check_output_directory(output)
        bundle = prepare_scenario(scenario, progress)
        with open_output_directory(output, scenario) as output_directory:
            run_real(
                scenario, bundle, output_directory, progress, announce_site, has_archive=has_archive
            )
