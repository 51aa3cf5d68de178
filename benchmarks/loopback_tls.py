"""Makes the nodes of `polefuse run` serve their API with TLS, as nodes on a network do.

It patches whichever version of polefuse is imported, so that revisions can be compared.
"""

import os
import pkgutil
from pathlib import Path
from types import SimpleNamespace


def enable_tls() -> None:
    """Call this at the start of every process of the run."""
    from polefuse.config import site

    try:
        contexts = pkgutil.resolve_name("polefuse.server.network.tls:TlsContexts")
    except ImportError:
        contexts = pkgutil.resolve_name("polefuse.server.tls:TlsContexts")  # up to 0.3.0
    initialize, remote_node = contexts.__init__, SimpleNamespace(is_loopback=False)
    contexts.__init__ = lambda self, _, *rest: initialize(self, remote_node, *rest)
    site.Node.get_api_url = lambda self, worker=0: site.format_url(
        "https", self.host, self.get_api_port(worker)
    )


def build_environment(directory: Path, source: Path | None = None, program: str = "") -> dict:
    """Return the environment of a run with TLS, whose processes also execute program.

    The hook is written to directory. source is a directory that contains the polefuse package.
    """
    (directory / "sitecustomize.py").write_text(
        f"from benchmarks.loopback_tls import enable_tls\nenable_tls()\n{program}"
    )
    paths = directory, source, Path(__file__).parents[1], os.environ.get("PYTHONPATH")
    return os.environ | {"PYTHONPATH": os.pathsep.join(map(str, filter(None, paths)))}
