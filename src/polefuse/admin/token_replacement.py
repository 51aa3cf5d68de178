"""Replacement of a site directory's admin token that is revoked, but valid as the last one.

The new token is saved as the pending token before it is proposed. ClusterClient tries both, so a
command can be interrupted at any step.
"""

from msgspec.structs import replace

from polefuse.config.access import AccessList, ApiToken, create_token, hash_token
from polefuse.config.files import SECRET_MODE, replace_file
from polefuse.config.revisions import compute_checksum
from polefuse.config.revocations import Revocations
from polefuse.config.site_directory import SiteDirectory
from polefuse.durability import sync_directory
from polefuse.errors import InputError


def has_revoked_token(directory: SiteDirectory, revocations: Revocations) -> bool:
    """Return whether revocations include the admin token of directory."""
    return hash_token(directory.load_token("admin")) in revocations.token_digests


def prepare_token_replacement(
    directory: SiteDirectory, access: AccessList, revocations: Revocations
) -> AccessList:
    """Return access with directory's pending token, created if necessary, for its revoked one."""
    digest = hash_token(directory.load_token("admin"))
    if digest not in revocations.token_digests.intersection(item.sha256 for item in access.tokens):
        return access
    token = directory.load_pending_token()
    if token is None or hash_token(token) in revocations.token_digests:
        token, _ = create_token("admin", "admin")
        try:
            replace_file(directory.pending_token_path, token + "\n", SECRET_MODE)
        except OSError as error:
            raise InputError(
                f"the token in {directory.get_token_path('admin')} is revoked, and its replacement "
                f"cannot be saved: {error.strerror}"
            ) from None
    tokens = (
        replace(item, sha256=hash_token(token)) if item.sha256 == digest else item
        for item in access.tokens
    )
    return replace(access, tokens=tuple(tokens))


def find_replacement_token(
    access: AccessList, checksum: str, revocations: Revocations
) -> ApiToken | None:
    """Return the admin token of access in whose position the list of checksum has a revoked one."""
    for token in (item for item in access.tokens if item.role == "admin"):
        for digest in revocations.token_digests:
            revoked = replace(token, sha256=digest)
            tokens = tuple(revoked if item == token else item for item in access.tokens)
            if compute_checksum(replace(access, tokens=tokens)) == checksum:
                return token
    return None


def install_pending_token(
    directory: SiteDirectory, access: AccessList, revocations: Revocations
) -> bool:
    """Replace directory's revoked token if access lists the pending one. Return whether it did."""
    token = directory.load_pending_token()
    is_listed = token and any(item.sha256 == hash_token(token) for item in access.tokens)
    if not (is_listed and has_revoked_token(directory, revocations)):
        return False
    try:
        directory.pending_token_path.replace(directory.get_token_path("admin"))
    except OSError:
        return False  # A concurrent command has renamed it, or a later one does.
    sync_directory(directory.pending_token_path.parent)
    return True
