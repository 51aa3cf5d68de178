"""Which pole keys and API tokens are valid. The access list itself holds no secret."""

import hashlib
import hmac
import secrets
from collections.abc import Iterable
from typing import Final, Literal

import msgspec

from polefuse.config.site import Name, Record

POLE_KEY_BYTES: Final = 16
ROOT_KEY_BYTES: Final = 32

Role = Literal["subscriber", "admin"]


class ApiToken(Record, frozen=True):
    """A bearer token, stored as its SHA-256 digest. Only the admin role may change the site."""

    name: Name
    role: Role
    sha256: str


class AccessList(Record, frozen=True):
    """The valid credentials. Of two copies, nodes use the higher decided revision."""

    tokens: tuple[ApiToken, ...] = ()
    # By pole ID; 0 if absent. Issuing a new key increments it, which invalidates the previous key.
    key_generations: dict[int, int] = msgspec.field(default_factory=dict)
    revoked_poles: frozenset[int] = frozenset()
    revision: int = 1
    lineage: tuple[str, ...] = ()  # as in Site
    format_version: Literal[1] = 1


def hash_token(token: str) -> str:
    """Return the digest under which token is listed."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def create_token(name: str, role: Role) -> tuple[str, ApiToken]:
    """Return a random bearer token and its entry for the access list."""
    token = f"pf_{secrets.token_urlsafe(32)}"
    return token, ApiToken(name, role, hash_token(token))


def derive_pole_keys(root_key: bytes, access: AccessList, poles: Iterable[int]) -> dict[int, bytes]:
    """Return the current AES key of each of poles that is not revoked, by pole ID."""
    return {
        pole: hmac.digest(
            root_key,
            b"polefuse pole key %d %d" % (pole, access.key_generations.get(pole, 0)),
            "sha256",
        )[:POLE_KEY_BYTES]
        for pole in poles
        if pole not in access.revoked_poles
    }
