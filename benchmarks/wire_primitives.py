"""Times the library calls and system calls below which ingest and grants cannot go."""

import os
import socket
import statistics
import time

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESCCM, AESGCM

from polefuse.wire.crypto import NONCE_BYTES
from polefuse.wire.sizes import UPLOAD_TAG_BYTES

POLE_COUNT = 100
NONCE, HEADER = bytes(NONCE_BYTES), bytes(3)
CACHE_EVICTOR = np.zeros(64 << 20, np.uint8)


def decrypt_with_cipher_api(secret, sealed):
    mode = modes.GCM(NONCE, sealed[-UPLOAD_TAG_BYTES:], min_tag_length=UPLOAD_TAG_BYTES)
    decryptor = Cipher(algorithms.AES(secret), mode).decryptor()
    decryptor.authenticate_additional_data(HEADER)
    return decryptor.update(sealed[:-UPLOAD_TAG_BYTES]) + decryptor.finalize()


def build_operations(body, sender, receiver):
    secrets = [os.urandom(16) for _ in range(POLE_COUNT)]
    ciphers = list(map(AESGCM, secrets))
    full = [cipher.encrypt(NONCE, body, HEADER) for cipher in ciphers]
    short = [sealed[: len(body) + UPLOAD_TAG_BYTES] for sealed in full]
    upload_ciphers = [AESCCM(secret, UPLOAD_TAG_BYTES) for secret in secrets]
    uploads = [cipher.encrypt(NONCE, body, HEADER) for cipher in upload_ciphers]
    address = receiver.getsockname()
    return {
        "GCM encrypt": lambda pole: ciphers[pole].encrypt(NONCE, body, HEADER),
        "GCM decrypt": lambda pole: ciphers[pole].decrypt(NONCE, full[pole], HEADER),
        "GCM decrypt, 8 B tag": lambda pole: decrypt_with_cipher_api(secrets[pole], short[pole]),
        "CCM decrypt, 8 B tag": lambda pole: upload_ciphers[pole].decrypt(
            NONCE, uploads[pole], HEADER
        ),
        "sendto": lambda _: sender.sendto(body, address),
        "recvfrom": lambda _: receiver.recvfrom(2048),
    }


def time_operations_us(operations, is_cold):
    samples = {name: [] for name in operations}
    for _ in range(21):
        for name, operation in operations.items():
            if is_cold:
                CACHE_EVICTOR[::64] += 1
            start_ns = time.perf_counter_ns()
            for pole in range(POLE_COUNT):
                operation(pole)
            samples[name].append((time.perf_counter_ns() - start_ns) / POLE_COUNT / 1000)
    return {name: statistics.median(values) for name, values in samples.items()}


def main():
    sender, receiver = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    with sender, receiver:
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        receiver.bind(("127.0.0.1", 0))
        for body_bytes in (200, 1100):
            operations = build_operations(bytes(body_bytes), sender, receiver)
            warm, cold = (time_operations_us(operations, is_cold) for is_cold in (False, True))
            for name in operations:
                print(
                    f"{body_bytes:4} B {name:20} warm {warm[name]:5.2f} cold {cold[name]:5.2f} us"
                )


if __name__ == "__main__":
    main()
