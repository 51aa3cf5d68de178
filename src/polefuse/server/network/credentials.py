"""The certificate and the keys that a node uses: the installed ones, or those of a rotation."""

from typing import NamedTuple

from msgspec.structs import replace

from polefuse.config.access import AccessList, select_root_keys
from polefuse.config.certificates import compute_expiry
from polefuse.config.files import load_client_tls, read_file
from polefuse.config.node_proofs import create_node_proof
from polefuse.config.node_secrets import NodeSecrets, decrypt_secrets, extract_public_key
from polefuse.config.site import Node
from polefuse.config.site_directory import SiteDirectory
from polefuse.errors import InputError
from polefuse.logs import log_error
from polefuse.node_api.status import CredentialStatus


class Credentials(NamedTuple):
    """The first of secrets.root_keys is current; the others are still accepted."""

    secrets: NodeSecrets
    authorities_pem: str
    status: CredentialStatus


class InstalledCredentials:
    """The files of node in directory."""

    def __init__(self, directory: SiteDirectory, node: Node) -> None:
        path = directory.get_certificate_path(node)
        self._node_id = node.id
        self._public_key = read_file(path, extract_public_key)
        self._secrets = NodeSecrets(read_file(path, str), directory.load_root_keys(node))
        load_client_tls(directory.ca_path)
        self._authorities_pem = read_file(directory.ca_path, str)

    def create_proof(self, credentials: Credentials, recipient: int) -> str:
        """Return the proof of this node's identity for the node with the ID recipient."""
        return create_node_proof(
            self._node_id, recipient, self._secrets.pem, credentials.secrets.pem
        )

    def select_credentials(self, access: AccessList) -> Credentials:
        """Return the credentials under access. Their status says if some are missing."""
        secrets, problem = self._secrets, None
        try:
            if self._node_id in access.node_secrets:
                secrets = decrypt_secrets(access.node_secrets[self._node_id], secrets.pem)
            secrets = replace(secrets, root_keys=select_root_keys(secrets.root_keys, access))
        except InputError as error:
            log_error("credentials_unusable", error=error)
            problem = str(error)
            # A retired root key must not stay valid, even at the price of refusing every pole.
            secrets = replace(
                secrets, root_keys=() if access.root_key_ids else secrets.root_keys[:1]
            )
        authorities_pem = "".join(access.authorities) or self._authorities_pem
        expiry = compute_expiry(secrets.pem, authorities_pem)
        return Credentials(
            secrets, authorities_pem, CredentialStatus(self._public_key, expiry, problem)
        )
