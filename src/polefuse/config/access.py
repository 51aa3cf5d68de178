"""Which pole keys and API tokens are valid. The access list itself holds no readable secret."""

import hashlib
import hmac
import secrets
import time
from collections.abc import Container, Iterable, Mapping, Sequence
from datetime import UTC, datetime
from typing import Annotated, Final, Literal

import msgspec
from msgspec.structs import replace

from polefuse.config.site import Id, Name, Record, Site
from polefuse.errors import InputError

POLE_KEY_BYTES: Final = 16
ROOT_KEY_BYTES: Final = 32
TOKEN_PREFIX: Final = "pf_"
# `keys add-pole` raises a key generation by at least this, and a rotation by 1.
_MIN_REISSUE_STEP: Final = 1 << 16

Role = Literal["subscriber", "admin"]
Timestamp = Annotated[datetime, msgspec.Meta(tz=True)]


class ApiToken(Record, frozen=True):
    """A bearer token, stored as its SHA-256 digest. Only the admin role may change the site."""

    name: Name
    role: Role
    sha256: str
    intersections: tuple[Id, ...] = ()  # if not empty, it reads only the results of these
    # UNSET is not encoded, so the checksums of the released access lists stay valid.
    expires_at: Timestamp | msgspec.UnsetType = msgspec.UNSET


class AccessList(Record, frozen=True):
    """The valid credentials. Of two copies, nodes use the higher decided revision."""

    tokens: tuple[ApiToken, ...] = ()
    # By pole ID; 0 if absent. Issuing a new key increments it, which invalidates the previous key.
    key_generations: dict[int, int] = msgspec.field(default_factory=dict)
    revoked_poles: frozenset[int] = frozenset()
    # By pole ID, the generation that stays valid until a rotation is finished.
    previous_key_generations: dict[int, int] = msgspec.field(default_factory=dict)
    # The current root key, then the one that it replaces. If empty, the initial key applies.
    root_key_ids: tuple[str, ...] = ()
    # PEM certificates: the signing authority, then its successor. If empty, ca.pem applies.
    authorities: tuple[str, ...] = ()
    # By node ID; see polefuse.config.node_secrets. If absent, the installed files apply.
    node_secrets: dict[int, bytes] = msgspec.field(default_factory=dict)
    revision: int = 1
    lineage: tuple[str, ...] = ()  # as in Site
    format_version: Literal[1] = 1
    changed_at: Timestamp | None = None  # None until the first change, and up to version 0.3.0
    # By root key ID, the nodes that had been removed when it was created, and so never held it.
    excluded_node_ids: dict[str, tuple[int, ...]] = msgspec.field(default_factory=dict)


def hash_token(token: str) -> str:
    """Return the digest under which token is listed."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def create_token(name: str, role: Role) -> tuple[str, ApiToken]:
    """Return a random bearer token and its entry for the access list."""
    token = TOKEN_PREFIX + secrets.token_urlsafe(32)
    return token, ApiToken(name, role, hash_token(token))


def describe_token(token: ApiToken) -> str:
    """Return the name, the role, the scope and the expiry of token in one line."""
    scope = f" of intersections {list(token.intersections)}" if token.intersections else ""
    expiry = f", valid until {format_time(token.expires_at)}" if token.expires_at else ""
    return f"token {token.name!r}: {token.role}{scope}{expiry}"


def format_time(timestamp: datetime) -> str:
    """Return timestamp in UTC, to the second."""
    return f"{timestamp.astimezone(UTC):%F %T} UTC"


def exclude_intersections(access: AccessList, intersection_ids: Container[int]) -> AccessList:
    """Return access in which no limited token names intersection_ids, or is left without any."""
    tokens = []
    for token in access.tokens:
        scope = tuple(key for key in token.intersections if key not in intersection_ids)
        if scope or not token.intersections:  # An empty scope would be the whole site.
            tokens.append(replace(token, intersections=scope))
    return replace(access, tokens=tuple(tokens))


def compute_key_id(root_key: bytes) -> str:
    """Return the public name of root_key."""
    return hmac.digest(root_key, b"polefuse key id", "sha256")[:8].hex()


def select_root_keys(known_keys: Sequence[bytes], access: AccessList) -> tuple[bytes, ...]:
    """Return the valid ones of known_keys, the current key first."""
    keys = {compute_key_id(key): key for key in known_keys}
    if missing_ids := set(access.root_key_ids) - keys.keys():
        raise InputError(
            f"pole-root.key lacks root key {min(missing_ids)}, which is in the site directory in "
            "which `polefuse keys rotate-root` ran"
        )
    return tuple(keys[key_id] for key_id in access.root_key_ids) or (known_keys[0],)


def list_removed_key_holders(site: Site, access: AccessList) -> list[int]:
    """Return the IDs of the removed nodes that may hold a valid root key."""
    excluded_ids = set.intersection(
        *(set(access.excluded_node_ids.get(key_id, ())) for key_id in access.root_key_ids or [""])
    )
    return sorted({*site.removed_node_ids, *site.destroyed_node_ids} - excluded_ids)


def create_key_generation(previous: int) -> int:
    """Return a generation above previous, and above those of abandoned access lists."""
    # The random part separates two commands whose clocks are both behind previous.
    return max(previous, time.time_ns() // 1000) + _MIN_REISSUE_STEP + secrets.randbits(16)


def derive_valid_keys(
    root_keys: Sequence[bytes], access: AccessList, key_salts: Mapping[int, str]
) -> dict[int, list[bytes]]:
    """Return the AES keys of the poles that have any, the current key first.

    key_salts and the result are by pole ID.
    """
    keys = {}
    for pole, salt in key_salts.items():
        generations = [access.key_generations.get(pole, 0)]
        if pole in access.previous_key_generations:
            generations.append(access.previous_key_generations[pole])
        if root_keys and pole not in access.revoked_poles:
            labels = [f"polefuse pole key {pole} {item} {salt}".rstrip() for item in generations]
            keys[pole] = [
                hmac.digest(key, label.encode(), "sha256")[:POLE_KEY_BYTES]
                for key in root_keys
                for label in labels
            ]
    return keys


def derive_pole_keys(
    root_key: bytes,
    access: AccessList,
    poles: Iterable[int],
    key_salts: Mapping[int, str] | None = None,
) -> dict[int, bytes]:
    """Return the current AES key of each of poles that is not revoked, by pole ID."""
    salts = {pole: (key_salts or {}).get(pole, "") for pole in poles}
    return {pole: keys[0] for pole, keys in derive_valid_keys([root_key], access, salts).items()}
