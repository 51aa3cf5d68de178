"""Upgrade a site of an earlier release, reread its results, and restore its backups.

    python -m tools.check_upgrade OLD_CHECKOUT --output runs/upgrade

OLD_CHECKOUT is a clone of that release in which `make install` has run. The nodes' directories are
those of the unit files, but systemd and the installation are not exercised.
"""

import argparse
import itertools
import json
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from polefuse import __version__
from tools.check_upgrade.deployment import NODE_NAMES, POLE_TABLE, Deployment, wait_until
from tools.check_upgrade.interfaces import check_interfaces, find_example

NEW_PYTHON = sys.executable
HISTORY_DURATION_S = 10
RESTART_INTERVAL_S = 10
MAX_INTERRUPTION_S = 10
HOST_STATE_NAMES = ("replicas", "votes", "configurations", "rollouts", "added-sectors")


class Upgrade(Deployment):
    def __init__(self, checkout: Path, bundle: str, directory: Path):
        super().__init__(directory)
        self.checkout, self.bundle = checkout, bundle
        self.old_python = checkout / ".venv/bin/python"
        self.old_version = self.run_command(self.old_python, "--version").split()[-1]
        # The first release has no bootstrap and no backup, and its poles and clients are refused.
        self.is_first_release = self.old_version == "0.1.0"
        # As on servers and poles, these copies do not follow the administrator's directory.
        self.installed_directory = directory / "etc"
        self.pole_path = self.installed_directory / "poles/0.toml"

    def create_history(self):
        """Run the old release with a pole, a subscriber, site changes and backups."""
        (self.directory / "poles.csv").write_text(POLE_TABLE)
        (self.directory / "my_encoder.py").write_text(find_example(self.checkout, "MyEncoder"))
        if self.bundle == "own":
            example = self.checkout / "examples/own_encoder.py"
            command = [self.old_python, example, "record", self.directory / "labels.parquet"]
            subprocess.run(command, check=True)
            self.run_command(self.old_python, "fit", "labels.parquet", "--output", "own")
        self.create_site(self.old_python, "poles.csv", "--bundle", self.bundle)
        shutil.copytree(self.site_directory, self.installed_directory)
        self.start_nodes(self.old_python, self.installed_directory)
        self.wait_for_nodes("/healthz")
        if not self.is_first_release:
            self.run_command(self.old_python, "site", "bootstrap")
        self.wait_for_nodes("/readyz")
        self.first_frame = int(10 * time.time())
        self.start_pole(self.old_python, self.bundle, self.checkout, self.pole_path)
        self.wait_for_result()
        self.arrivals = self.start_subscriber(self.old_python)
        self.revoked_token = self.run_command(self.old_python, "keys", "add-token", "a").strip()
        self.run_command(self.old_python, "keys", "revoke-token", "a")
        self.run_command(self.old_python, "site", "set-budget", "Town", 10)
        time.sleep(HISTORY_DURATION_S)
        self.backup_frame = int(10 * time.time()) - 5
        if not self.is_first_release:
            for name in NODE_NAMES:
                self.back_up_node(self.old_python, name, "old-backup")
            self.back_up_node(self.old_python, "node-0", "backup")
        shutil.copytree(self.site_directory, self.directory / "old-site")
        self.old_metrics = self.list_metrics()

    def back_up_node(self, python, name, output_name):
        self.run_command(
            python, "backup", "--data", f"{name}/data", "--output", f"{name}/{output_name}"
        )

    def list_metrics(self):
        return set(
            re.findall(r"^# TYPE (\S+)", self.fetch(self.ports[0], "/metrics")[1].decode(), re.M)
        )

    def record_results(self):
        frames = range(self.first_frame, int(10 * time.time()) - 5)
        keys = itertools.product((7, 8), frames)
        self.expected = {key: self.fetch_result(self.ports[-1], *key) for key in keys}
        assert {status for status, _ in self.expected.values()} == {200}

    def reread_results(self, stage, last_frame=sys.maxsize):
        expected = {key: answer for key, answer in self.expected.items() if key[1] <= last_frame}
        for port, (key, answer) in itertools.product(self.ports, expected.items()):
            assert self.fetch_result(port, *key) == answer, f"{stage}: {key} differs at {port}"

        assert {self.fetch(port, "/v1/site", self.revoked_token)[0] for port in self.ports} == {401}
        object_count = sum(len(json.loads(body)["objects"]) for _, body in expected.values())
        print(f"{stage}: all nodes reread {len(expected)} outcomes with {object_count} objects")

    def upgrade_nodes(self, is_in_turn):
        """Follow the changelog, and return the longest wait for a result in seconds."""
        if self.old_version == "0.3.0":
            self.run_command(self.old_python, "site", "adopt-corrections")
        for name in NODE_NAMES:
            options = ("--site", self.installed_directory, "--node", name, "--data", f"{name}/data")
            self.run_command(NEW_PYTHON, "serve", "--prepare", *options)
        self.run_command(NEW_PYTHON, "pole", self.pole_path, "--prepare")
        wait_until("the old subscriber", lambda: self.arrivals)
        self.record_results()
        if is_in_turn:
            self.restart_nodes(NODE_NAMES[:1])
            time.sleep(RESTART_INTERVAL_S)
            self.record_results()
        stop_s = time.time()
        self.restart_nodes(NODE_NAMES[1:2] if is_in_turn else NODE_NAMES)
        start_s = time.time()
        if self.is_first_release:
            self.stop_processes(["pole", "subscriber"])
            self.start_pole(NEW_PYTHON, self.bundle, self.checkout, self.pole_path)
            # The command exits if no node knows the intersection at its start.
            wait_until("node-1", lambda: self.fetch(self.ports[1], "/v1/intersections/7")[0] == 200)
            self.arrivals = self.start_subscriber(NEW_PYTHON)
        resume_s = wait_until(
            "a new result", lambda: [s for s, frame in self.arrivals if frame > 10 * start_s]
        )[0]
        if is_in_turn:
            self.restart_nodes(NODE_NAMES[2:])
        self.wait_for_nodes("/readyz")
        print(f"results stopped for {resume_s - stop_s:.1f} s")
        return resume_s - stop_s

    def restart_nodes(self, names):
        """Replace the old release's nodes with those names."""
        self.stop_processes(names)
        for server in map(self.directory.joinpath, names):
            (server / "host").mkdir(0o700)
            for path in filter(Path.exists, map((server / "cache").joinpath, HOST_STATE_NAMES)):
                path.rename(server / "host" / path.name)
            if self.is_first_release:
                shutil.copytree(server / "data", server / "old-backup")
        self.start_nodes(NEW_PYTHON, self.installed_directory, names)

    def check_upgraded_site(self):
        self.reread_results("upgraded")
        assert not (removed_names := self.old_metrics - self.list_metrics()), removed_names
        self.stop_processes(["pole", "detector"])
        time.sleep(2)
        self.start_pole(NEW_PYTHON, self.bundle, self.checkout, self.pole_path)
        self.wait_for_result()
        self.run_client_example()
        if not self.is_first_release:  # The timer continues the old release's backup.
            self.back_up_node(NEW_PYTHON, "node-0", "backup")
        self.run_command(NEW_PYTHON, "site", "set-budget", "Town", 5)
        status = self.run_command(NEW_PYTHON, "status", expected_status=1)  # Pole B is silent.
        assert len(re.findall(rf"ready .* {re.escape(__version__)} ", status)) == 3, status

    def run_client_example(self):
        """Run the old manual's program for `polefuse up --output demo` with this release."""
        (self.directory / "demo").mkdir()
        (self.directory / "demo/site").symlink_to(self.site_directory)
        replicas = [{"url": f"http://127.0.0.1:{port}"} for port in self.ports]
        token = (self.site_directory / "subscriber.token").read_text().strip()
        cluster = {"api_token": token, "sectors": [{"replicas": replicas}]}
        (self.directory / "demo/cluster.json").write_text(json.dumps(cluster))
        command = [NEW_PYTHON, "-u", "-c", find_example(self.checkout, "polefuse.client")]
        lines = self.start_process("example", command, stdout=subprocess.PIPE).stdout
        assert any(re.match(rb"\d+ \[", line) for line in itertools.islice(lines, 100))
        self.stop_processes(["example"])

    def restore_old_backups(self):
        """Lose all servers and the newer site directory, and follow the manual's restore."""
        self.stop_processes(NODE_NAMES)
        shutil.rmtree(self.site_directory)
        shutil.copytree(self.directory / "old-site", self.site_directory)
        for server in map(self.directory.joinpath, NODE_NAMES):
            for name in ("data", "host", "cache"):
                shutil.rmtree(server / name)
            subprocess.run(["cp", "-a", server / "old-backup", server / "data"], check=True)
        for name in ("site.toml", "access.json", "ca.pem"):
            shutil.copy(self.site_directory / name, self.installed_directory)
        self.start_nodes(NEW_PYTHON, self.installed_directory)
        self.wait_for_nodes("/healthz")
        self.run_command(NEW_PYTHON, "site", "restore", "--keep-credentials", "--yes")
        self.wait_for_nodes("/readyz")
        self.wait_for_result(timeout_s=120)
        self.reread_results("restored", self.backup_frame)

    def move_to_sharded_site(self):
        """Create a site with one shard from the upgraded one, and move the pole to it."""
        self.stop_processes([*NODE_NAMES, "pole", "detector", "subscriber"])
        (directory := self.directory / "sharded").mkdir()
        shutil.copy(self.directory / "my_encoder.py", directory)
        with Deployment(directory) as site:
            site.create_site(NEW_PYTHON, self.site_directory, "--sectors-per-shard", 2)
            site.start_nodes(NEW_PYTHON, site.site_directory)
            site.wait_for_nodes("/healthz")
            site.run_command(NEW_PYTHON, "site", "bootstrap")
            pole_path = site.site_directory / "poles/0.toml"
            site.start_pole(NEW_PYTHON, self.bundle, self.checkout, pole_path)
            site.wait_for_result(timeout_s=120)
            assert json.loads(site.fetch(site.ports[0], "/v1/intersections/8")[1])["shard"] == 0
        print("a site with one shard has taken over the pole")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("checkout", type=Path)
    parser.add_argument("--output", type=Path, required=True, help="A directory to create.")
    parser.add_argument("--bundles", nargs="+", default=["own", "compact", "detections"])
    parser.add_argument("--in-turn", action="store_true", help="Restart one node at a time.")
    arguments = parser.parse_args()
    checkout, interruptions_s = arguments.checkout.resolve(), []
    for bundle in arguments.bundles:
        if bundle != "own" and not (checkout / "src/polefuse/codec/bundles" / bundle).exists():
            continue
        (directory := arguments.output.resolve() / bundle).mkdir(parents=True)
        with Upgrade(checkout, bundle, directory) as upgrade:
            print(f"== {upgrade.old_version} with the bundle {bundle}")
            upgrade.create_history()
            interruptions_s.append(upgrade.upgrade_nodes(arguments.in_turn))
            upgrade.check_upgraded_site()
            upgrade.restore_old_backups()
            upgrade.move_to_sharded_site()
    check_interfaces(checkout, checkout / ".venv/bin/python")
    if max(interruptions_s) > MAX_INTERRUPTION_S:
        sys.exit(f"results stopped for more than {MAX_INTERRUPTION_S} s")


if __name__ == "__main__":
    main()
