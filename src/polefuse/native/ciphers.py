"""AES for kernels, through the OpenSSL library that CPython links.

An interpreter that links OpenSSL statically hides its functions. Kernels then call back into the
cryptography package, which is several times slower.

All keys of an operation share one OpenSSL context, so only one thread may use this module. Setting
the key for each datagram takes less time than the cache misses in a context per key.
"""

import _hashlib
import ctypes
import functools
import struct
import weakref
from collections.abc import Callable
from enum import Enum, auto
from typing import Any, Final

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESCCM, AESGCM
from numpy.typing import NDArray

from polefuse.jit import inline_kernel, internal_kernel, nonallocating_kernel
from polefuse.native.calls import declare_function, load_pointer
from polefuse.wire.crypto import FULL_TAG_BYTES, NONCE_BYTES
from polefuse.wire.sizes import UPLOAD_TAG_BYTES

Bytes = NDArray[np.uint8]

_SET_NONCE_LENGTH, _GET_TAG, _SET_TAG = 0x9, 0x10, 0x11  # EVP_CTRL_AEAD_*
_KEEP_DIRECTION: Final = -1
_CIPHER_RECORD: Final = struct.Struct("P16s")  # to which a handle points: the context and the key
_KEY_OFFSET: Final = struct.calcsize("P")
COUNTER_BLOCK_BYTES: Final = 16
FIRST_COUNTER: Final = 2  # With it, counter mode is AES-GCM without the tag.


def _load_openssl() -> Any:
    """Return the library, or None if its functions are not visible."""
    library = ctypes.PyDLL(getattr(_hashlib, "__file__", None))
    try:
        for name in ("EVP_CIPHER_CTX_new", "EVP_aes_128_ccm", "EVP_aes_128_gcm", "EVP_aes_128_ctr"):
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
    APPLY_CTR = auto()


_CCM_OPERATIONS: Final = Operation.DECRYPT_CCM, Operation.ENCRYPT_CCM
_DECRYPTIONS: Final = Operation.DECRYPT_CCM, Operation.DECRYPT_GCM


@functools.cache
def _get_context(operation: Operation, ccm_tag_bytes: int) -> int:
    """Return the address of the EVP_CIPHER_CTX of operation, which is never freed."""
    is_ccm, is_ctr = operation in _CCM_OPERATIONS, operation is Operation.APPLY_CTR
    mode = getattr(_openssl, f"EVP_aes_128_{'ccm' if is_ccm else 'ctr' if is_ctr else 'gcm'}")()
    address: int = _openssl.EVP_CIPHER_CTX_new()
    context, encrypts = ctypes.c_void_p(address), operation not in _DECRYPTIONS
    if not (
        address
        and _openssl.EVP_CipherInit_ex(context, ctypes.c_void_p(mode), None, None, None, encrypts)
        and (is_ctr or _openssl.EVP_CIPHER_CTX_ctrl(context, _SET_NONCE_LENGTH, NONCE_BYTES, None))
        and (not is_ccm or _openssl.EVP_CIPHER_CTX_ctrl(context, _SET_TAG, ccm_tag_bytes, None))
    ):
        raise OSError("OpenSSL cannot create an AES-128 context")
    return address


def _build_fallback(
    key: bytes, operation: Operation, ccm_tag_bytes: int
) -> Callable[[bytes, bytes, bytes], bytes]:
    cipher = AESCCM(key, ccm_tag_bytes) if operation in _CCM_OPERATIONS else AESGCM(key)
    if operation is Operation.APPLY_CTR:
        return lambda nonce, data, _: cipher.encrypt(nonce, data, None)[: len(data)]
    return cipher.decrypt if operation in _DECRYPTIONS else cipher.encrypt


class NativeCipher:
    """A 16-byte key. handle is nonzero, and valid only while this object is referenced."""

    __slots__ = ("__weakref__", "_record", "handle")

    def __init__(
        self, key: bytes, operation: Operation, ccm_tag_bytes: int = UPLOAD_TAG_BYTES
    ) -> None:
        if len(key) != _CIPHER_RECORD.size - _KEY_OFFSET:
            raise ValueError(f"key has {len(key)} bytes, expected 16")
        if _openssl is None:
            self.handle = -id(self)
            _fallback_functions[self.handle] = _build_fallback(key, operation, ccm_tag_bytes)
            weakref.finalize(self, _fallback_functions.pop, self.handle)
            return
        record = _CIPHER_RECORD.pack(_get_context(operation, ccm_tag_bytes), key)
        self._record = ctypes.create_string_buffer(record)
        self.handle = ctypes.addressof(self._record)


@internal_kernel
def _start_message(handle: int, nonce: int) -> bool:
    """Set the key of handle and the nonce at that address."""
    key = handle + _KEY_OFFSET
    return bool(_initialize(load_pointer(handle), 0, 0, key, nonce, _KEEP_DIRECTION) == 1)


@nonallocating_kernel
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
    context, length = load_pointer(handle), len(sealed) - tag_bytes
    is_authentic = bool(
        _start_message(handle, nonce.ctypes.data)
        and _control(context, _SET_TAG, tag_bytes, sealed[length:].ctypes.data) == 1
        and _update(context, 0, count, 0, length) == 1
        and _update(context, 0, count, header.ctypes.data, len(header)) == 1
        and _update(context, target, count, source, length) == 1
    )
    if not is_authentic:
        _clear_errors()  # The ssl module would take them for those of a TLS connection.
    return is_authentic


@nonallocating_kernel
def encrypt_ccm(
    handle: int, nonce: Bytes, header: Bytes, body: Bytes, sealed: Bytes, scratch: Bytes
) -> None:
    """Fill sealed, which has the size of body and of the tag of handle."""
    source, target, count = body.ctypes.data, sealed.ctypes.data, scratch.ctypes.data
    pointers, length = (nonce.ctypes.data, header.ctypes.data), len(body)
    if handle < 0:
        _call_fallback(handle, pointers[0], pointers[1], len(header), source, length, target)
        return
    context = load_pointer(handle)
    if not (
        _start_message(handle, pointers[0])
        and _update(context, 0, count, 0, length) == 1
        and _update(context, 0, count, pointers[1], len(header)) == 1
        and _update(context, target, count, source, length) == 1
        and _control(context, _GET_TAG, len(sealed) - length, sealed[length:].ctypes.data) == 1
    ):
        raise OSError("AES-CCM encryption failed")


@nonallocating_kernel
def apply_ctr(
    handle: int, counter_block: Bytes, data: Bytes, output: Bytes, scratch: Bytes
) -> None:
    """Write data plus the keystream to output. counter_block is a nonce, then FIRST_COUNTER."""
    block, source, target = counter_block.ctypes.data, data.ctypes.data, output.ctypes.data
    if handle < 0:
        _call_fallback(handle, block, block, 0, source, len(data), target)
    elif not (
        _start_message(handle, block)
        and _update(load_pointer(handle), target, scratch.ctypes.data, source, len(data)) == 1
    ):
        raise OSError("AES-CTR encryption failed")


@nonallocating_kernel
def _run_gcm(handle: int, sealed: Bytes, header_bytes: int, scratch: Bytes, encrypts: bool) -> bool:
    header, body = sealed.ctypes.data, sealed[header_bytes:].ctypes.data
    nonce, count = sealed[header_bytes - NONCE_BYTES :].ctypes.data, scratch.ctypes.data
    length = len(sealed) - header_bytes - FULL_TAG_BYTES
    tag = sealed[header_bytes + length :].ctypes.data
    if handle < 0:
        length += 0 if encrypts else FULL_TAG_BYTES
        return bool(_call_fallback(handle, nonce, header, header_bytes, body, length, body) == 1)
    context = load_pointer(handle)
    return bool(
        _start_message(handle, nonce)
        and _update(context, 0, count, header, header_bytes) == 1
        and _update(context, body, count, body, length) == 1
        and (encrypts or _control(context, _SET_TAG, FULL_TAG_BYTES, tag) == 1)
        and _finalize(context, tag, count) == 1
        and (not encrypts or _control(context, _GET_TAG, FULL_TAG_BYTES, tag) == 1)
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
