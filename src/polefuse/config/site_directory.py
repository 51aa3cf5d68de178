"""The directory that holds a site's configuration and credentials.

site.toml, access.json, ca.pem    no secrets; every node needs them
nodes/NAME/                       secrets of that node
bundles/HASH.zip                  models from `polefuse site set-bundle`, for the poles
maps/HASH.json                    the map of one sector, from `polefuse map set`
poles/ID.toml                     secret of that pole
subscriber.token                  for subscribers, with ca.pem
admin/                            secrets that stay with the administrator
admin/bootstrap/sector-ID         exists until that sector's history is started
admin/bootstrap/sector-ID.sent    exists from then until its replicas are ready
admin/new-nodes/ID-NAME           exists from before a node is added until it has its secrets
admin/revocations.json            the revocations that access.json may lack, if there are any
admin/restore.json                exists while a restore is unfinished
"""

import contextlib
import fcntl
import os
import secrets
from collections.abc import Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from polefuse.config.access import (
    ROOT_KEY_BYTES,
    AccessList,
    Role,
    create_token,
    derive_pole_keys,
    select_root_keys,
)
from polefuse.config.certificates import (
    PemPair,
    create_authority,
    create_node_certificate,
    find_private_key,
    load_certificate,
    names_node,
)
from polefuse.config.files import (
    SECRET_DIRECTORY_MODE,
    SECRET_MODE,
    create_file,
    parse_token,
    read_file,
    replace_file,
)
from polefuse.config.node_secrets import extract_public_key
from polefuse.config.pole_file import PoleFile, build_pole_file, format_pole_file
from polefuse.config.revocations import Revocations
from polefuse.config.site import Node, Site
from polefuse.config.site_file import SiteHeader, format_site, parse_header, parse_site
from polefuse.config.site_validation import validate_site
from polefuse.durability import create_directory, sync_directory
from polefuse.errors import InputError

_SITE_HINT = "; --site selects the site directory"
# Concurrent flushes share the commits of the file system's journal.
_FLUSH_THREAD_COUNT = 32


def get_bundle_path(directory: Path, bundle_hash: str) -> Path:
    """Return the archive of a bundle in a site directory or a data directory."""
    return directory / "bundles" / f"{bundle_hash}.zip"


class SiteDirectory:
    """Paths, readers and writers for the files of a site directory."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.site_path = path / "site.toml"
        self.access_path = path / "access.json"
        self.ca_path = path / "ca.pem"
        self.pending_restore_path = path / "admin" / "restore.json"
        self._ca_key_path = path / "admin" / "ca.key"
        self._revocations_path = path / "admin" / "revocations.json"

    def get_certificate_path(self, node: Node) -> Path:
        """Return the PEM file with node's private key and certificate."""
        return self.path / "nodes" / node.name / "node.pem"

    def get_pole_path(self, pole: int) -> Path:
        """Return the key file of the pole with that ID."""
        return self.path / "poles" / f"{pole}.toml"

    def get_bootstrap_path(self, sector: int) -> Path:
        """Return the file that marks the sector with that ID as never started."""
        return self.path / "admin" / "bootstrap" / f"sector-{sector}"

    def mark_new_sectors(self, sectors: Iterable[int], checksum: str = "") -> None:
        """Allow `polefuse site bootstrap` to start each of sectors once.

        With checksum, that holds only once the site revision with that checksum is decided.
        """
        for path in map(self.get_bootstrap_path, sectors):
            create_directory(path.parent)
            replace_file(path, checksum, SECRET_MODE)

    def get_new_node_path(self, node: Node) -> Path:
        """Return the file that exists while this copy still has to create the secrets of node."""
        return self.path / "admin" / "new-nodes" / f"{node.id}-{node.name}"

    def mark_new_nodes(self, nodes: Iterable[Node]) -> None:
        """Record that this copy of the directory is about to add nodes."""
        for path in map(self.get_new_node_path, nodes):
            create_directory(path.parent)
            replace_file(path, "", SECRET_MODE)

    def get_token_path(self, role: Role) -> Path:
        """Return the file with the initial bearer token of role."""
        return self.path / ("admin/admin.token" if role == "admin" else "subscriber.token")

    def _get_root_key_path(self, node: Node | None) -> Path:
        return self.path / (f"nodes/{node.name}" if node else "admin") / "pole-root.key"

    def resolve_bundle(self, site: Site) -> str:
        """Return site.bundle as an argument for load_bundle."""
        path = self.path / site.bundle
        return str(path) if path.exists() else site.bundle

    @contextlib.contextmanager
    def lock_files(self) -> Iterator[None]:
        """Exclude the other commands that change this directory."""
        descriptor = os.open(self._ca_key_path.parent, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)

    def load_site(self) -> Site:
        """Read and validate site.toml."""
        return read_file(self.site_path, parse_site, _SITE_HINT)

    def load_header(self) -> SiteHeader:
        """Read only the nodes and the revision of site.toml."""
        return read_file(self.site_path, parse_header, _SITE_HINT)

    def load_access(self) -> AccessList:
        """Read access.json."""
        return read_file(self.access_path, msgspec.json.Decoder(AccessList).decode)

    def load_revocations(self) -> Revocations:
        """Read revocations.json, which need not exist."""
        if not self._revocations_path.exists():
            return Revocations()
        return read_file(self._revocations_path, msgspec.json.Decoder(Revocations).decode)

    def add_revocations(self, revocations: Revocations) -> None:
        """Merge revocations into revocations.json."""
        saved = self.load_revocations()
        if (merged := saved | revocations) != saved:
            replace_file(self._revocations_path, msgspec.json.encode(merged), SECRET_MODE)

    def clear_revocations(self) -> None:
        """Delete revocations.json, which applies only to the generation of site.toml."""
        self._revocations_path.unlink(missing_ok=True)

    def load_token(self, role: Role) -> str:
        """Read the initial bearer token of role."""
        return read_file(self.get_token_path(role), parse_token)

    def load_root_keys(self, node: Node | None = None) -> tuple[bytes, ...]:
        """Read node's or the administrator's copy of the keys from which pole keys are derived."""
        return read_file(self._get_root_key_path(node), _parse_root_keys)

    def load_pole_keys(
        self, poles: Collection[int], access: AccessList | None = None, site: Site | None = None
    ) -> dict[int, bytes]:
        """Return the current key of each of poles that is not revoked, by pole ID."""
        access, site = access or self.load_access(), site or self.load_site()
        root_key = select_root_keys(self.load_root_keys(), access)[0]
        return derive_pole_keys(root_key, access, poles, site.key_salts)

    def find_public_key(self, node: Node) -> bytes | None:
        """Return the public key of node.pem, unless it is missing or a namesake's."""
        if not (path := self.get_certificate_path(node)).exists():
            return None
        is_own = names_node(read_file(path, load_certificate), node.id)
        return read_file(path, extract_public_key) if is_own else None

    def load_authority(self, access: AccessList) -> PemPair:
        """Read the certificate authority that signs under access."""
        certificate = access.authorities[0] if access.authorities else read_file(self.ca_path, str)
        private_key = read_file(self._ca_key_path, lambda text: find_private_key(certificate, text))
        return PemPair(certificate, private_key)

    def add_root_key(self) -> bytes:
        """Save and return a new root key. It is unused until an access list names it."""
        key = secrets.token_bytes(ROOT_KEY_BYTES)
        self._append_secret(self._get_root_key_path(None), key.hex())
        return key

    def add_authority(self) -> str:
        """Save the private key of a new certificate authority, and return its certificate."""
        authority = create_authority()
        self._append_secret(self._ca_key_path, authority.private_key)
        return authority.certificate

    def _append_secret(self, path: Path, text: str) -> None:
        # The lock keeps a concurrent rotation from overwriting a key that the nodes then use.
        try:
            with self.lock_files():
                replace_file(path, f"{read_file(path, str.strip)}\n{text}", SECRET_MODE)
        except OSError as error:
            raise InputError(f"{path}: {error.strerror}; nothing was changed") from None

    def save_site(self, site: Site) -> None:
        """Replace site.toml."""
        replace_file(self.site_path, format_site(site))

    def save_access(self, access: AccessList) -> None:
        """Replace access.json, and ca.pem after a rotation of the authority."""
        if access.authorities:
            replace_file(self.ca_path, "".join(access.authorities))
        encoded = msgspec.json.encode(access)
        replace_file(self.access_path, msgspec.json.format(encoded).decode() + "\n")

    def create_admin_secrets(self) -> None:
        """Create the certificate authority, the root key and one token of each role."""
        create_directory(self.path)
        self._ca_key_path.parent.mkdir(SECRET_DIRECTORY_MODE)
        authority = create_authority()
        replace_file(self.ca_path, authority.certificate)
        replace_file(self._ca_key_path, authority.private_key, SECRET_MODE)
        replace_file(self._get_root_key_path(None), secrets.token_hex(ROOT_KEY_BYTES), SECRET_MODE)
        entries = []
        roles: tuple[Role, ...] = ("admin", "subscriber")
        for role in roles:
            token, entry = create_token(role, role)
            replace_file(self.get_token_path(role), token + "\n", SECRET_MODE)
            entries.append(entry)
        self.save_access(AccessList(tuple(entries)))

    def create_node_secrets(self, node: Node, access: AccessList | None = None) -> None:
        """Create node's certificate and its copy of the valid root keys."""
        access = access or self.load_access()
        pair = create_node_certificate(self.load_authority(access), node)
        root_keys = select_root_keys(self.load_root_keys(), access)
        path = self.get_certificate_path(node)
        create_directory(path.parent, SECRET_DIRECTORY_MODE)
        replace_file(path, pair.private_key + pair.certificate, SECRET_MODE)
        replace_file(
            self._get_root_key_path(node), "\n".join(map(bytes.hex, root_keys)), SECRET_MODE
        )

    def write_pole_files(self, site: Site, access: AccessList, poles: Collection[int]) -> None:
        """Write the key files of those of poles that are not revoked."""
        keys = self.load_pole_keys(poles, access, site)
        create_directory(self.path / "poles", SECRET_DIRECTORY_MODE)
        pole_files = (
            build_pole_file(site, sector, pole, keys[pole.id])
            for sector in site.radio_sectors
            for pole in sector.poles
            if pole.id in keys
        )
        with ThreadPoolExecutor(_FLUSH_THREAD_COUNT) as executor:
            list(executor.map(self._write_pole_file, pole_files))
        sync_directory(self.path / "poles")

    def _write_pole_file(self, pole_file: PoleFile) -> None:
        path = self.get_pole_path(pole_file.pole)
        path.unlink(missing_ok=True)
        create_file(path, format_pole_file(pole_file), SECRET_MODE)


def _parse_root_keys(text: str) -> tuple[bytes, ...]:
    keys = tuple(map(bytes.fromhex, text.split()))
    if {len(key) for key in keys} != {ROOT_KEY_BYTES}:
        raise InputError(f"expected one key of {ROOT_KEY_BYTES} bytes on each line")
    return keys


def write_site_directory(path: Path, site: Site) -> SiteDirectory:
    """Write site with new certificates, keys and tokens. An existing site is never overwritten."""
    validate_site(site)
    directory = SiteDirectory(path)
    for name in (
        "site.toml",
        "access.json",
        "ca.pem",
        "subscriber.token",
        "admin",
        "nodes",
        "poles",
    ):
        if (path / name).exists():
            raise InputError(f"{path / name} already exists; choose another directory")
    try:
        directory.create_admin_secrets()
        for node in site.nodes:
            directory.create_node_secrets(node)
        poles = [pole.id for sector in site.sectors for pole in sector.poles]
        directory.write_pole_files(site, directory.load_access(), poles)
        directory.mark_new_sectors(sector.id for sector in site.sectors)
        directory.save_site(site)
    except OSError as error:
        raise InputError(f"{error.filename or path}: {error.strerror}") from None
    return directory
