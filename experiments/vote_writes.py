"""Compare ways to make a vote durable, at the rate and with the idle caches of a real worker.

    python -m experiments.vote_writes DIRECTORY

The variants take turns, so that all see the same machine. The times are the CPU time of the
process, which excludes kernel threads and the interrupts, and the wall time.
"""

import ctypes
import mmap
import os
import statistics
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

VOTE_BYTES = 16384
WRITE_COUNT = 100
IDLE_S = 0.01
IO_SETUP, IO_GETEVENTS, IO_SUBMIT = 206, 208, 209  # x86-64
IO_URING_SETUP, IO_URING_ENTER, IORING_OP_WRITE, IORING_OFF_SQES = 425, 426, 23, 0x10000000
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


def build_threaded_writer(descriptor):
    executor = ThreadPoolExecutor(1)
    return lambda offset: executor.submit(os.pwrite, descriptor, BUFFER, offset).result()


def build_ring_writer(descriptor):
    parameters = ctypes.create_string_buffer(120)
    ring = LIBC.syscall(IO_URING_SETUP, 1, parameters)
    assert ring >= 0, "io_uring is not available"
    _, submission_tail, *_, ring_bytes = struct.unpack_from("7I", parameters, 40)
    completion_head, *_, completions = struct.unpack_from("6I", parameters, 80)
    words = memoryview(mmap.mmap(ring, ring_bytes + 4)).cast("i")
    entry = mmap.mmap(ring, 64, offset=IORING_OFF_SQES)
    address = ctypes.addressof(ctypes.c_char.from_buffer(BUFFER))

    def write_vote(offset):
        fields = IORING_OP_WRITE, descriptor, offset, address, VOTE_BYTES
        struct.pack_into("B3xiQQI", entry, 0, *fields)
        words[submission_tail // 4] += 1
        assert LIBC.syscall(IO_URING_ENTER, ring, 1, 1, 1, None, 0) == 1
        assert words[completions // 4 + 4 * (words[completion_head // 4] % 2) + 2] == VOTE_BYTES
        words[completion_head // 4] += 1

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
        "O_DSYNC in a thread": build_threaded_writer(open_file(directory / "5", os.O_DSYNC)),
        "io_uring, O_DSYNC": build_ring_writer(open_file(directory / "6", os.O_DSYNC)),
        "io_uring, O_DIRECT": build_ring_writer(open_file(directory / "7", direct)),
    }
    samples = {name: [] for name in writers}
    for index in range(WRITE_COUNT):
        for name, write_vote in writers.items():
            time.sleep(IDLE_S)
            cpu_s, wall_s = time.process_time(), time.monotonic()
            write_vote(index * VOTE_BYTES)
            samples[name].append((time.process_time() - cpu_s, time.monotonic() - wall_s))
    for name, rows in samples.items():
        cpu_us, wall_us = (1e6 * statistics.median(column) for column in zip(*rows, strict=True))
        print(f"{name:24} CPU {cpu_us:5.0f} us   wall {wall_us:5.0f} us")


if __name__ == "__main__":
    main()
