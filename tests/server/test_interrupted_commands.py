"""After an interruption at any step, `site pull` and a repetition finish every command."""

import contextlib
import itertools

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from polefuse.admin.cluster_client import ClusterClient
from polefuse.cli import keys, site
from polefuse.config.pole_file import build_pole_file, load_pole_file
from polefuse.config.site import Node, Pole
from polefuse.config.site_directory import SiteDirectory, write_site_directory
from tests.support.process_cluster import Cluster, find_free_port, wait_until
from tests.support.server.histories import restart_nodes
from tests.support.server.interrupted_commands import Interruption
from tests.support.sites import build_test_site

pytestmark = pytest.mark.processes

# By name: the methods that count, and the number of the call before which the command stops.
INTERRUPTIONS = {
    "undecided": ([(ClusterClient, "request_votes")], 2),
    "decided": ([(ClusterClient, "push_configuration")], 1),
    "in effect": ([(ClusterClient, "send_permits"), (ClusterClient, "push_configuration")], 2),
    "unsaved": ([(SiteDirectory, "_write_pole_file"), (SiteDirectory, "save_site")], 1),
}


class ZonedCluster(Cluster):
    def __init__(self, path, zones):
        nodes = [
            Node(index, f"n{index}", "127.0.0.1", find_free_port(), 1, zone=zone)
            for index, zone in enumerate(zones)
        ]
        write_site_directory(path / "site", build_test_site(1, 2, nodes))
        self.open_site(path)


class InterruptedOperator:
    def __init__(self, cluster, interruption):
        self.cluster, self.directory = cluster, cluster.directory
        self.methods, self.call_number = interruption
        self.interruption_count = 0

    def run_command(self, group, *arguments):
        arguments = [*map(str, arguments), "--site", str(self.directory.path)]
        result = CliRunner().invoke(group.command, arguments, catch_exceptions=False)
        assert result.exit_code == 0, result.output
        self.cluster.site = self.directory.load_site()

    @contextlib.contextmanager
    def interrupt_command(self):
        call_numbers = itertools.count(1)

        def wrap_method(method):
            def call_or_interrupt(*arguments):
                if next(call_numbers) >= self.call_number:
                    raise Interruption
                return method(*arguments)

            return call_or_interrupt

        with pytest.MonkeyPatch.context() as patch:
            for owner, name in self.methods:
                patch.setattr(owner, name, wrap_method(getattr(owner, name)))
            try:
                yield
            except Interruption:
                self.interruption_count += 1

    def finish_command(self, is_done, group, *arguments, prepare=lambda: None):
        """Interrupt a command, and recover as the manual says. is_done takes site and access."""

        def check_directory():
            current = self.directory.load_site()
            is_moving = any(sector.retiring for sector in current.sectors)
            return is_done(current, self.directory.load_access()) and not is_moving

        assert not check_directory(), arguments
        prepare()
        with self.interrupt_command():
            self.run_command(group, *arguments)
        self.run_command(site, "pull")
        if not check_directory():
            prepare()
            self.run_command(group, *arguments)
        assert check_directory(), arguments
        self.check_files_and_nodes()

    def check_files_and_nodes(self):
        current, access = self.directory.load_site(), self.directory.load_access()
        poles = {pole.id: (sector, pole) for sector in current.sectors for pole in sector.poles}
        assert {int(path.stem) for path in (self.directory.path / "poles").iterdir()} == set(poles)
        for pole, key in self.directory.load_pole_keys(poles).items():
            expected = build_pole_file(current, *poles[pole], key)
            assert load_pole_file(self.directory.get_pole_path(pole)) == expected
        assert all(self.directory.find_public_key(node) for node in current.nodes)

        def are_nodes_current():
            names = [node.name for node in current.nodes if node.name in self.cluster.processes]
            return {
                (status["site_revision"], status["access_revision"], status["is_ready"])
                for status in map(self.cluster.fetch_status, names)
            } == {(current.revision, access.revision, True)}

        wait_until(are_nodes_current)


def list_node_names(current):
    return [node.name for node in current.nodes]


def change_nodes(operator):
    def add_node(name):
        options = ("--workers", 1, "--zone", operator.cluster.site.nodes[-1].zone)
        arguments = ("add-node", name, f"127.0.0.1:{find_free_port()}", *options)
        run(lambda s, _: name in list_node_names(s), site, *arguments)
        operator.cluster.start_node(name)
        operator.cluster.wait_until_ready()

    run = operator.finish_command
    add_node("n3")
    run(lambda s, _: "n2" not in list_node_names(s), site, "replace-node", "n2", "n3")
    operator.cluster.kill_node("n2")
    add_node("n4")
    run(lambda s, _: all(3 not in x.node_ids for x in s.sectors), site, "drain-node", "n3")
    run(lambda s, _: not s.get_node("n3").drained, site, "undrain-node", "n3")
    run(lambda s, _: any(3 in x.node_ids for x in s.sectors), site, "rebalance")
    run(lambda s, _: "n4" not in list_node_names(s), site, "remove-node", "n4")
    operator.cluster.kill_node("n4")


def change_sectors(operator):
    def add_pole_to_site_file():
        current = operator.directory.load_site()
        first, *others = current.sectors[0].intersections
        pole = Pole(99, "Edited", first.latitude, first.longitude, 0.0)
        sector = replace(
            current.sectors[0], intersections=(replace(first, poles=(*first.poles, pole)), *others)
        )
        operator.directory.save_site(replace(current, sectors=(sector, *current.sectors[1:])))

    def count_poles(current):
        return len(current.sectors[0].poles)

    run, path = operator.finish_command, operator.cluster.path / "poles.csv"
    path.write_text("name,intersection,sector,lat,lon,heading\nA,B,Small,37,-122,0\n")
    run(lambda s, _: len(s.sectors) == 2, site, "add-intersections", path)
    path.write_text("name,intersection,lat,lon,heading\nNew,Crossing 0,37.9,-122.7,5\n")
    run(lambda s, _: count_poles(s) == 9, site, "update-poles", path)
    run(lambda s, _: count_poles(s) == 10, site, "apply", prepare=add_pole_to_site_file)
    run(lambda s, _: s.get_pole("New").heading_deg == 7, site, "move-pole", "New", "--heading", 7)
    run(lambda s, _: count_poles(s) == 9, site, "remove-poles", "New")
    run(lambda s, _: count_poles(s) == 5, site, "remove-intersections", "Crossing 1")
    run(lambda s, _: s.sectors[0].budget_mbit_s == 9, site, "set-budget", 0, 9)
    run(lambda s, _: s.sectors[0].bundle_hashes, site, "set-bundle", "dense")
    previous_hash = operator.cluster.site.sectors[0].bundle_hashes[1]
    run(lambda s, _: s.sectors[0].bundle_hashes[0] == previous_hash, site, "revert-bundle")


def change_keys(operator):
    run = operator.finish_command
    run(lambda _, a: len(a.tokens) == 3, keys, "add-token", "cabinet")
    run(lambda _, a: len(a.tokens) == 2, keys, "revoke-token", "cabinet")
    run(lambda _, a: a.revoked_poles, keys, "revoke-pole", "id:1")
    run(lambda _, a: not a.revoked_poles, keys, "add-pole", "id:1")
    run(lambda _, a: a.previous_key_generations, keys, "rotate-poles")
    run(lambda _, a: not a.previous_key_generations, keys, "retire-pole-keys", "--force")
    run(lambda _, a: a.node_secrets, keys, "renew-certificates")
    run(lambda _, a: len(a.root_key_ids) == 2, keys, "rotate-root")
    run(lambda _, a: len(a.authorities) == 2, keys, "rotate-authority")
    run(lambda _, a: len(a.authorities) == 1, keys, "retire-authority")


@pytest.mark.parametrize("zones", [("", "", ""), "abc"], ids=["no zones", "zones"])
@pytest.mark.parametrize("interruption", INTERRUPTIONS)
def test_pull_and_repetition_finish_every_command(tmp_path, interruption, zones):
    with ZonedCluster(tmp_path, zones) as cluster:
        operator = InterruptedOperator(cluster, INTERRUPTIONS[interruption])
        for run_commands in (change_sectors, change_nodes, change_keys):
            run_commands(operator)
        assert operator.interruption_count >= 5


def test_marker_of_a_change_that_was_not_decided_starts_no_sector(tmp_path):
    """Another administrator's sector has that ID, and its data directories are not mounted."""
    with Cluster(tmp_path, 1, 1) as cluster:
        cluster.directory.mark_new_sectors([0], "0" * 16)
        # The permits of an interrupted command predate the restart, so they prove nothing either.
        cluster.directory.get_bootstrap_path(0).with_suffix(".sent").touch()
        with restart_nodes(cluster):
            for name in ("n0", "n1", "n2"):
                (tmp_path / name).rename(tmp_path / f"{name}-volume")
        refusal = cluster.run_command("site", "bootstrap", expected_status=1).stderr
        assert "already bootstrapped" in refusal
