"""A command refuses if it cannot confirm that its change is safe."""

import shutil

import pytest
import typer

from polefuse.admin.cluster_client import ClusterClient, ClusterError
from polefuse.admin.connection import SiteConnection
from polefuse.admin.proposer import ConfigurationProposer
from polefuse.admin.rollout import roll_out_bundle
from polefuse.admin.site_changes import change_site
from polefuse.cli import keys
from polefuse.codec.bundle_archive import pack_bundle
from polefuse.config import site_edits
from polefuse.config.configuration import Configuration
from polefuse.config.revisions import seal_revision
from polefuse.config.votes import Proposal
from tests.support.process_cluster import Cluster, find_free_port

pytestmark = pytest.mark.processes


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("unconfirmed"), 1, 1) as running:
        yield running


def test_pull_shows_a_change_that_was_accepted_but_never_sent(cluster):
    base = Configuration(cluster.site, cluster.directory.load_access())
    site = seal_revision(site_edits.set_budget(base.site, "0", 9), base.site)
    proposal = Proposal(base.compute_checksum(), (1, 0), Configuration(site, base.access))
    ClusterClient(cluster.directory, "admin").request_votes(site.nodes, proposal)
    assert "has taken effect" in cluster.run_command("site", "pull").stderr
    assert cluster.site == site
    assert cluster.fetch_status("n0")["site_revision"] == site.revision


def test_copy_without_the_new_root_key_refuses_or_says_that_its_change_applies(cluster, tmp_path):
    options = ("--site", shutil.copytree(cluster.directory.path, tmp_path / "site"))
    cluster.run_command("keys", "rotate-root")
    cluster.run_command("keys", "retire-pole-keys", "--force")
    revision = cluster.fetch_status("n0")["site_revision"]
    cluster.run_command("site", "add-node", "n9", "127.0.0.9", *options, expected_status=2)
    assert cluster.fetch_status("n0")["site_revision"] == revision
    completed = cluster.run_command("keys", "add-token", "cabinet", *options, expected_status=2)
    assert "the running site has the change" in completed.stderr
    headers = {"Authorization": f"Bearer {completed.stdout.strip()}"}
    assert cluster.fetch(cluster.get_urls()[0], "/v1/site", headers)[0] == 200


def test_decided_token_is_printed_although_its_adoption_times_out(cluster, monkeypatch, capsys):
    def raise_timeout(*_):
        raise ClusterError("too few nodes have adopted it")

    monkeypatch.setattr(ConfigurationProposer, "wait_for_adoption", raise_timeout)
    with pytest.raises(typer.Exit):
        keys.add_token("unconfirmed", site=cluster.directory.path)
    headers = {"Authorization": f"Bearer {capsys.readouterr().out.strip()}"}
    assert cluster.fetch(cluster.get_urls()[0], "/v1/site", headers)[0] == 200


def test_third_bundle_is_refused_without_an_answer_of_the_primary(cluster):
    cluster.run_command("site", "set-bundle", "dense")
    connection = SiteConnection(cluster.directory, print)
    connection.fetch_primary_states = dict
    with pytest.raises(ClusterError, match="did not answer"):
        roll_out_bundle(connection, pack_bundle("detections"), cluster.site.sectors, force=False)


def test_third_bundle_is_accepted_if_no_pole_has_ever_started(cluster):
    cluster.run_command("site", "set-bundle", "dense")
    cluster.run_command("site", "set-bundle", "detections")
    cluster.run_command("site", "set-bundle", "compact")


def test_third_bundle_is_refused_while_a_pole_has_not_named_its_bundle(cluster):
    cluster.run_command("site", "set-bundle", "dense")
    for name in list(cluster.processes):
        cluster.kill_node(name)
        cluster.start_node(name)
        cluster.wait_until_ready()
    completed = cluster.run_command("site", "set-bundle", "detections", expected_status=1)
    assert "are silent" in completed.stderr


def test_running_node_that_is_retiring_cannot_be_declared_destroyed(cluster):
    def interrupt_command(message):
        raise InterruptedError

    cluster.run_command("site", "add-node", "n3", f"127.0.0.1:{find_free_port()}", "--workers", 1)
    cluster.start_node("n3")
    cluster.wait_until_ready()
    connection = SiteConnection(cluster.directory, interrupt_command)
    with pytest.raises(InterruptedError):
        change_site(connection, site_edits.set_drained(connection.site, "n2", True))
    cluster.run_command("site", "pull")
    refusal = cluster.run_command("site", "remove-node", "n2", "--destroyed", expected_status=1)
    assert "n2 is running" in refusal.stderr
    cluster.run_command("site", "remove-node", "n2")


def test_old_key_of_a_pole_that_waits_for_its_epoch_is_not_retired(cluster, tmp_path):
    cluster.kill_node("n3")
    path = tmp_path / "survey.csv"
    path.write_text("name,intersection,lat,lon,heading\nNew,Crossing 0,37.9,-122.7,5\n")
    cluster.run_command("site", "update-poles", path)
    cluster.run_command("keys", "rotate-poles", "New")
    refusal = cluster.run_command("keys", "retire-pole-keys", expected_status=1)
    assert "such as [8]" in refusal.stderr
