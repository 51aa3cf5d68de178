"""The other nodes' installed public keys, to which a rotation encrypts their secrets."""

import asyncio
import contextlib
from pathlib import Path

import msgspec

from polefuse.config.files import read_file, replace_file
from polefuse.config.node_proofs import verify_node_proof
from polefuse.errors import InputError
from polefuse.logs import log_warning


class PeerIdentities:
    """Verifies the proofs that peers send to node. Peers poll worker 0, so only it saves keys.

    Attributes:
        public_keys: By node ID. They let any administrator rotate keys while that node is down.
    """

    def __init__(self, node: int, data_directory: Path) -> None:
        self.public_keys: dict[int, bytes] = {}
        self._node, self._path = node, data_directory / "peer-keys.json"
        self._member_ids: set[int] = set()
        self._authorities_pem = ""
        self._verified_proofs: dict[int, str] = {}  # the newest of each node
        self._changed = asyncio.Event()
        with contextlib.suppress(InputError):  # Running peers repeat their keys with each poll.
            self.public_keys |= read_file(self._path, msgspec.json.Decoder(dict[int, bytes]).decode)

    def set_members(self, member_ids: set[int], authorities_pem: str) -> None:
        """Accept only the nodes with member_ids from now on."""
        self._member_ids, self._authorities_pem = member_ids, authorities_pem
        self._verified_proofs.clear()

    def verify_proof(self, proof: str) -> bool:
        """Return whether proof is that of a member, and learn its key."""
        if proof in self._verified_proofs.values():
            return True
        identity = verify_node_proof(proof, self._node, self._authorities_pem, self.public_keys)
        if identity is None or identity.node not in self._member_ids:
            return False
        self._verified_proofs[identity.node] = proof
        if self.public_keys.get(identity.node) != identity.public_key:
            self.public_keys[identity.node] = identity.public_key
            self._changed.set()
        return True

    async def save_forever(self) -> None:
        """Save public_keys after each change."""
        while True:
            await self._changed.wait()
            self._changed.clear()
            try:
                content = msgspec.json.encode(self.public_keys)
                await asyncio.to_thread(replace_file, self._path, content)
            except OSError as error:
                log_warning("peer_keys_not_saved", error=error)
