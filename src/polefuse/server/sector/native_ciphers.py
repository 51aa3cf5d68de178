"""AES for kernels, through the OpenSSL library that CPython links.

An interpreter that links OpenSSL statically hides its functions. Kernels then call back into the
cryptography package, which is several times slower.
"""

import _hashlib
import ctypes
import weakref
from typing import Any, Final

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESCCM, AESGCM
from numpy.typing import NDArray

from polefuse.jit import kernel
from polefuse.server.native_calls import declare_function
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
_fallback_ciphers: Final[dict[int, AESCCM | AESGCM]] = {}  # by handle


def _run_fallback(
    handle: int, nonce: int, header: int, header_bytes: int, source: int, length: int, output: int
) -> int:
    cipher, read = _fallback_ciphers[handle], ctypes.string_at
    transform = cipher.decrypt if isinstance(cipher, AESCCM) else cipher.encrypt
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


class NativeCipher:
    """A 16-byte key for decrypt_ccm or, with is_gcm, for encrypt_gcm.

    handle is nonzero, and valid only while this object is referenced.
    """

    __slots__ = ("__weakref__", "handle")

    def __init__(self, key: bytes, is_gcm: bool) -> None:
        if _openssl is None:
            self.handle = -id(self)
            _fallback_ciphers[self.handle] = (
                AESGCM(key) if is_gcm else AESCCM(key, UPLOAD_TAG_BYTES)
            )
            weakref.finalize(self, _fallback_ciphers.pop, self.handle)
            return
        self.handle = _openssl.EVP_CIPHER_CTX_new()
        context = ctypes.c_void_p(self.handle)
        weakref.finalize(self, _openssl.EVP_CIPHER_CTX_free, context)
        mode = _openssl.EVP_aes_128_gcm() if is_gcm else _openssl.EVP_aes_128_ccm()
        if not (
            self.handle
            and _openssl.EVP_CipherInit_ex(context, ctypes.c_void_p(mode), None, None, None, is_gcm)
            and _openssl.EVP_CIPHER_CTX_ctrl(context, _SET_NONCE_LENGTH, NONCE_BYTES, None)
            and (is_gcm or _openssl.EVP_CIPHER_CTX_ctrl(context, _SET_TAG, UPLOAD_TAG_BYTES, None))
            and _openssl.EVP_CipherInit_ex(context, None, None, key, None, is_gcm)
        ):
            raise OSError("OpenSSL cannot create an AES-128 context")


@kernel
def decrypt_ccm(
    handle: int, nonce: Bytes, header: Bytes, sealed: Bytes, output: Bytes, scratch: Bytes
) -> bool:
    """Decrypt sealed, which ends with its tag, and return whether it and header are authentic.

    scratch receives a C int.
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
    length = len(sealed) - UPLOAD_TAG_BYTES
    is_authentic = bool(
        _initialize(handle, 0, 0, 0, nonce.ctypes.data, _KEEP_DIRECTION) == 1
        and _control(handle, _SET_TAG, UPLOAD_TAG_BYTES, sealed[length:].ctypes.data) == 1
        and _update(handle, 0, count, 0, length) == 1
        and _update(handle, 0, count, header.ctypes.data, len(header)) == 1
        and _update(handle, target, count, source, length) == 1
    )
    if not is_authentic:
        _clear_errors()  # The ssl module would take them for those of a TLS connection.
    return is_authentic


@kernel
def encrypt_gcm(handle: int, datagram: Bytes, header_bytes: int, scratch: Bytes) -> None:
    """Seal datagram in place. Its header ends with the nonce, and the tag replaces its end."""
    header, body = datagram.ctypes.data, datagram[header_bytes:].ctypes.data
    nonce, count = datagram[header_bytes - NONCE_BYTES :].ctypes.data, scratch.ctypes.data
    length = len(datagram) - header_bytes - FULL_TAG_BYTES
    tag = datagram[header_bytes + length :].ctypes.data
    if handle < 0:
        is_sealed = _call_fallback(handle, nonce, header, header_bytes, body, length, body) == 1
    else:
        is_sealed = (
            _initialize(handle, 0, 0, 0, nonce, _KEEP_DIRECTION) == 1
            and _update(handle, 0, count, header, header_bytes) == 1
            and _update(handle, body, count, body, length) == 1
            and _finalize(handle, tag, count) == 1
            and _control(handle, _GET_TAG, FULL_TAG_BYTES, tag) == 1
        )
    if not is_sealed:
        raise OSError("AES-GCM encryption failed")
