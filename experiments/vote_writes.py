"""Compare ways to make a vote durable, at the rate and with the idle caches of a real worker.

    python -m experiments.vote_writes DIRECTORY

The variants take turns, so that all see the same machine. The times are the CPU time of the
calling thread, which excludes the journal thread and the interrupts, and the wall time.
"""

import ctypes
import mmap
import os
import statistics
import struct
import sys
import time
from pathlib import Path

VOTE_BYTES = 16384
WRITE_COUNT = 100
IDLE_S = 0.01
IO_SETUP, IO_GETEVENTS, IO_SUBMIT = 206, 208, 209  # x86-64
LIBC = ctypes.CDLL(None, use_errno=True)
BUFFER = mmap.mmap(-1, VOTE_BYTES)


def open_file(path, flags=0, is_preallocated=True):
    path.write_bytes(bytes(VOTE_BYTES * WRITE_COUNT * is_preallocated))
    descriptor = os.open(path, os.O_WRONLY | flags)
    os.fsync(descriptor)
    return descriptor


def build_synced_writer(descriptor):
    def write_vote(offset):
        os.pwrite(descriptor, BUFFER, offset)
        os.fdatasync(descriptor)

    return write_vote


def build_plain_writer(descriptor):
    return lambda offset: os.pwrite(descriptor, BUFFER, offset)


def build_asynchronous_writer(descriptor):
    context, event = ctypes.c_ulong(), ctypes.create_string_buffer(32)
    assert LIBC.syscall(IO_SETUP, 4, ctypes.byref(context)) == 0
    address = ctypes.addressof(ctypes.c_char.from_buffer(BUFFER))
    request = ctypes.create_string_buffer(64)
    requests = (ctypes.c_void_p * 1)(ctypes.addressof(request))

    def write_vote(offset):
        struct.pack_into("<HhIQQq", request, 16, 1, 0, descriptor, address, VOTE_BYTES, offset)
        assert LIBC.syscall(IO_SUBMIT, context, 1, requests) == 1
        assert LIBC.syscall(IO_GETEVENTS, context, 1, 1, event, None) == 1

    return write_vote


def main():
    directory = Path(sys.argv[1])
    direct = os.O_DSYNC | os.O_DIRECT
    writers = {
        "no write": lambda offset: time.sleep(0.0003),
        "append, fdatasync": build_synced_writer(open_file(directory / "0", is_preallocated=False)),
        "overwrite, fdatasync": build_synced_writer(open_file(directory / "1")),
        "overwrite, O_DSYNC": build_plain_writer(open_file(directory / "2", os.O_DSYNC)),
        "overwrite, O_DIRECT": build_plain_writer(open_file(directory / "3", direct)),
        "overwrite, io_submit": build_asynchronous_writer(open_file(directory / "4", direct)),
    }
    samples = {name: [] for name in writers}
    for index in range(WRITE_COUNT):
        for name, write_vote in writers.items():
            time.sleep(IDLE_S)
            cpu_s, wall_s = time.thread_time(), time.monotonic()
            write_vote(index * VOTE_BYTES)
            samples[name].append((time.thread_time() - cpu_s, time.monotonic() - wall_s))
    for name, rows in samples.items():
        cpu_us, wall_us = (1e6 * statistics.median(column) for column in zip(*rows, strict=True))
        print(f"{name:24} CPU {cpu_us:5.0f} us   wall {wall_us:5.0f} us")


if __name__ == "__main__":
    main()
