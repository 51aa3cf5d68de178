"""AES for kernels, through the OpenSSL library that CPython links.

An interpreter that links OpenSSL statically hides its functions. Kernels then call back into the
cryptography package, which is several times slower.
"""

import _hashlib
import ctypes
import weakref
from collections.abc import Callable
from enum import Enum, auto
from typing import Any, Final

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESCCM, AESGCM
from numpy.typing import NDArray

from polefuse.jit import inline_kernel, kernel
from polefuse.native.calls import declare_function
from polefuse.wire.crypto import FULL_TAG_BYTES, NONCE_BYTES
from polefuse.wire.sizes import UPLOAD_TAG_BYTES

Bytes = NDArray[np.uint8]

_SET_NONCE_LENGTH, _GET_TAG, _SET_TAG = 0x9, 0x10, 0x11  # EVP_CTRL_AEAD_*
_KEEP_DIRECTION: Final = -1


def _load_openssl() -> Any:
    """Return the library, or None if its functions are not visible."""
    library = ctypes.PyDLL(getattr(_hashlib, "__file__", None))
    try:
        for name in ("EVP_CIPHER_CTX_new", "EVP_aes_128_ccm", "EVP_aes_128_gcm"):
            getattr(library, name).restype = ctypes.c_void_p
    except AttributeError:
        return None
    return library


_openssl = _load_openssl()
_fallback_functions: Final[dict[int, Callable[[bytes, bytes, bytes], bytes]]] = {}  # by handle


def _run_fallback(
    handle: int, nonce: int, header: int, header_bytes: int, source: int, length: int, output: int
) -> int:
    transform, read = _fallback_functions[handle], ctypes.string_at
    try:
        data = transform(read(nonce, NONCE_BYTES), read(source, length), read(header, header_bytes))
    except InvalidTag:
        return 0
    ctypes.memmove(output, data, len(data))
    return 1


_FALLBACK: Final = ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_ssize_t] * 7)(_run_fallback)


def _declare_openssl_function(name: str, argument_count: int) -> Any:
    # Without OpenSSL, kernels never call the function, but its name must still resolve.
    return declare_function(name, getattr(_openssl, name, _FALLBACK), argument_count)


_call_fallback: Final = declare_function("run_fallback", _FALLBACK, 7)
_initialize: Final = _declare_openssl_function("EVP_CipherInit_ex", 6)
_update: Final = _declare_openssl_function("EVP_CipherUpdate", 5)
_finalize: Final = _declare_openssl_function("EVP_CipherFinal_ex", 3)
_control: Final = _declare_openssl_function("EVP_CIPHER_CTX_ctrl", 4)
_clear_errors: Final = _declare_openssl_function("ERR_clear_error", 0)


class Operation(Enum):
    """The kernel for which a NativeCipher is set up."""

    DECRYPT_CCM = auto()
    ENCRYPT_CCM = auto()
    ENCRYPT_GCM = auto()
    DECRYPT_GCM = auto()


class NativeCipher:
    """A 16-byte key. handle is nonzero, and valid only while this object is referenced."""

    __slots__ = ("__weakref__", "handle")

    def __init__(
        self, key: bytes, operation: Operation, ccm_tag_bytes: int = UPLOAD_TAG_BYTES
    ) -> None:
        is_gcm = operation in (Operation.ENCRYPT_GCM, Operation.DECRYPT_GCM)
        encrypts = operation in (Operation.ENCRYPT_GCM, Operation.ENCRYPT_CCM)
        if _openssl is None:
            self.handle = -id(self)
            cipher = AESGCM(key) if is_gcm else AESCCM(key, ccm_tag_bytes)
            _fallback_functions[self.handle] = cipher.encrypt if encrypts else cipher.decrypt
            weakref.finalize(self, _fallback_functions.pop, self.handle)
            return
        self.handle = _openssl.EVP_CIPHER_CTX_new()
        context = ctypes.c_void_p(self.handle)
        weakref.finalize(self, _openssl.EVP_CIPHER_CTX_free, context)
        mode = _openssl.EVP_aes_128_gcm() if is_gcm else _openssl.EVP_aes_128_ccm()
        if not (
            self.handle
            and _openssl.EVP_CipherInit_ex(
                context, ctypes.c_void_p(mode), None, None, None, encrypts
            )
            and _openssl.EVP_CIPHER_CTX_ctrl(context, _SET_NONCE_LENGTH, NONCE_BYTES, None)
            and (is_gcm or _openssl.EVP_CIPHER_CTX_ctrl(context, _SET_TAG, ccm_tag_bytes, None))
            and _openssl.EVP_CipherInit_ex(context, None, None, key, None, encrypts)
        ):
            raise OSError("OpenSSL cannot create an AES-128 context")


@kernel
def decrypt_ccm(
    handle: int,
    nonce: Bytes,
    header: Bytes,
    sealed: Bytes,
    output: Bytes,
    scratch: Bytes,
    tag_bytes: int,
) -> bool:
    """Decrypt sealed, which ends with its tag, and return whether it and header are authentic.

    scratch receives a C int. tag_bytes is the ccm_tag_bytes of handle.
    """
    source, target, count = sealed.ctypes.data, output.ctypes.data, scratch.ctypes.data
    if handle < 0:
        pointers = nonce.ctypes.data, header.ctypes.data
        return bool(
            _call_fallback(
                handle, pointers[0], pointers[1], len(header), source, len(sealed), target
            )
            == 1
        )
    length = len(sealed) - tag_bytes
    is_authentic = bool(
        _initialize(handle, 0, 0, 0, nonce.ctypes.data, _KEEP_DIRECTION) == 1
        and _control(handle, _SET_TAG, tag_bytes, sealed[length:].ctypes.data) == 1
        and _update(handle, 0, count, 0, length) == 1
        and _update(handle, 0, count, header.ctypes.data, len(header)) == 1
        and _update(handle, target, count, source, length) == 1
    )
    if not is_authentic:
        _clear_errors()  # The ssl module would take them for those of a TLS connection.
    return is_authentic


@kernel
def encrypt_ccm(
    handle: int, nonce: Bytes, header: Bytes, body: Bytes, sealed: Bytes, scratch: Bytes
) -> None:
    """Fill sealed, which has the size of body and of the tag of handle."""
    source, target, count = body.ctypes.data, sealed.ctypes.data, scratch.ctypes.data
    pointers, length = (nonce.ctypes.data, header.ctypes.data), len(body)
    if handle < 0:
        _call_fallback(handle, pointers[0], pointers[1], len(header), source, length, target)
    elif not (
        _initialize(handle, 0, 0, 0, pointers[0], _KEEP_DIRECTION) == 1
        and _update(handle, 0, count, 0, length) == 1
        and _update(handle, 0, count, pointers[1], len(header)) == 1
        and _update(handle, target, count, source, length) == 1
        and _control(handle, _GET_TAG, len(sealed) - length, sealed[length:].ctypes.data) == 1
    ):
        raise OSError("AES-CCM encryption failed")


@kernel
def _run_gcm(handle: int, sealed: Bytes, header_bytes: int, scratch: Bytes, encrypts: bool) -> bool:
    header, body = sealed.ctypes.data, sealed[header_bytes:].ctypes.data
    nonce, count = sealed[header_bytes - NONCE_BYTES :].ctypes.data, scratch.ctypes.data
    length = len(sealed) - header_bytes - FULL_TAG_BYTES
    tag = sealed[header_bytes + length :].ctypes.data
    if handle < 0:
        length += 0 if encrypts else FULL_TAG_BYTES
        return bool(_call_fallback(handle, nonce, header, header_bytes, body, length, body) == 1)
    return bool(
        _initialize(handle, 0, 0, 0, nonce, _KEEP_DIRECTION) == 1
        and _update(handle, 0, count, header, header_bytes) == 1
        and _update(handle, body, count, body, length) == 1
        and (encrypts or _control(handle, _SET_TAG, FULL_TAG_BYTES, tag) == 1)
        and _finalize(handle, tag, count) == 1
        and (not encrypts or _control(handle, _GET_TAG, FULL_TAG_BYTES, tag) == 1)
    )


@inline_kernel
def encrypt_gcm(handle: int, sealed: Bytes, header_bytes: int, scratch: Bytes) -> None:
    """Encrypt in place. sealed has a header that ends with the nonce, a body and a tag."""
    if not _run_gcm(handle, sealed, header_bytes, scratch, True):
        raise OSError("AES-GCM encryption failed")


@inline_kernel
def decrypt_gcm(handle: int, sealed: Bytes, header_bytes: int, scratch: Bytes) -> bool:
    """Invert encrypt_gcm, and return whether sealed was authentic."""
    return _run_gcm(handle, sealed, header_bytes, scratch, False)
