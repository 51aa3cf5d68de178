from pathlib import Path

import pytest
from typer.testing import CliRunner

from polefuse.cli import client_options
from polefuse.cli.main import build_application

CONTROLLER_PATH = Path(__file__).parents[2] / "examples/controller.toml"


class ClientCreatedError(Exception):
    pass


@pytest.mark.parametrize("options", [[], ["--packed"]])
@pytest.mark.parametrize(
    "command", [["mqtt", "0", "--broker", "127.0.0.1"], ["ntcip", str(CONTROLLER_PATH)]]
)
def test_adapter_requests_packed_streams_only_with_the_option(monkeypatch, command, options):
    def create_client(*_, packed):
        raise ClientCreatedError(packed)

    monkeypatch.setattr(client_options, "Client", create_client)
    monkeypatch.setattr(client_options, "_cancel_on_sigterm", lambda: None)
    monkeypatch.setenv("POLEFUSE_TOKEN", "token")
    arguments = [*command, *options, "--url", "http://127.0.0.1:1"]
    error = CliRunner().invoke(build_application(command[0]), arguments).exception
    assert isinstance(error, ClientCreatedError) and error.args == (bool(options),)
