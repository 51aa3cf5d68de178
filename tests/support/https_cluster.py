"""A cluster of real nodes that serve HTTPS on the loopback address."""

import ssl
from http.client import HTTPSConnection

from msgspec.structs import replace

from tests.support.process_cluster import Cluster

# Only "localhost" in lower case selects plain HTTP; resolvers and certificates ignore the case.
HOST = "LOCALHOST"


class HttpsCluster(Cluster):
    def __init__(self, path):
        super().__init__(path, 1, 1)
        nodes = tuple(replace(node, host=HOST) for node in self.site.nodes)
        self.site = replace(self.site, nodes=nodes)
        self.directory.save_site(self.site)
        for node in nodes:
            self.directory.create_node_secrets(node)

    def start_node(self, name, site_path=None):
        super().start_node(name, site_path, extra_options=["--listen", "127.0.0.1"])

    def open_request(self, url, path, headers=None, method="GET", body=None, site_path=None):
        tls = ssl.create_default_context(cafile=(site_path or self.directory.path) / "ca.pem")
        connection = HTTPSConnection(url.removeprefix("https://"), timeout=30, context=tls)
        defaults = {"Authorization": f"Bearer {self.token}", "Connection": "close"}
        connection.request(method, path, body, defaults | (headers or {}))
        return connection.getresponse()
