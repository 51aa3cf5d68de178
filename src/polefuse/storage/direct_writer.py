"""Durable writes through Linux AIO. See journal/register-cpu.md."""

import ctypes
import mmap
import os
import platform
import queue
import struct
import threading
from typing import Final

from polefuse.storage.open_directory import OpenDirectory

# O_DIRECT needs aligned offsets and sizes. This is a multiple of every common sector size.
_BLOCK_BYTES: Final = 4096
_BUFFER_BYTES: Final = 1 << 20
_ZEROS: Final = memoryview(bytes(_BLOCK_BYTES))
# The numbers of io_setup, io_destroy, io_submit and io_getevents. -1 fails with ENOSYS.
_NUMBERS: Final = {"x86_64": (206, 207, 209, 208), "aarch64": (0, 1, 2, 4)}
_SETUP, _DESTROY, _SUBMIT, _GET_EVENTS = map(
    ctypes.c_long, _NUMBERS.get(platform.machine(), (-1, -1, -1, -1))
)
_ZERO, _ONE = ctypes.c_long(0), ctypes.c_long(1)
_call_system: Final = ctypes.PyDLL(None).syscall  # It keeps the GIL.
_call_blocking: Final = ctypes.CDLL(None).syscall
# struct iocb: write flags, operation, descriptor, address, size, offset, flags and eventfd
_REQUEST: Final = struct.Struct("<12xIH2xIQQq8xII")
_EVENT: Final = struct.Struct("<16xq8x")  # struct io_event: the result
_RWF_NOWAIT, _IOCB_CMD_PWRITE, _IOCB_FLAG_RESFD = 8, 1, 1


class DirectWriter:
    """Overwrites consecutive ranges of one file, with at most one write in progress.

    The caller repeats a write that is refused or fails with a blocking call, which names the error.
    """

    def __init__(self, directory: OpenDirectory) -> None:
        self._directory = directory
        self._context = ctypes.c_ulong()
        self._buffer = mmap.mmap(-1, _BUFFER_BYTES, mmap.MAP_PRIVATE)
        self._address = ctypes.addressof(ctypes.c_char.from_buffer(self._buffer))
        self._request = ctypes.create_string_buffer(_REQUEST.size)
        self._requests = (ctypes.c_void_p * 1)(ctypes.addressof(self._request))
        self._event = ctypes.create_string_buffer(_EVENT.size)
        self._descriptor: int | None = None
        self._path, self._file_id, self._file_bytes = "", (0, 0), 0
        self._start = self._stop = 0  # the offsets in the file of the bytes that _buffer holds
        # In spite of RWF_NOWAIT, io_submit blocks while the file system is frozen.
        self._submitter = threading.Thread(target=self._submit_writes, name="SUBMIT", daemon=True)
        self._event_descriptors = queue.SimpleQueue[int | None]()  # one for each write
        self._is_refused = False

    @property
    def is_open(self) -> bool:
        return self._descriptor is not None

    def open_file(self, name: str, offset: int) -> None:
        """Prepare writes from offset of the synced file name. It blocks, and may raise OSError."""
        self.close_file()
        if not self._context.value:
            if _call_system(_SETUP, _ONE, ctypes.byref(self._context)):
                raise OSError("io_setup failed")
            self._submitter.start()
        self._path = f"{self._directory.path}/{name}"
        flags = os.O_RDWR | os.O_DIRECT | os.O_DSYNC
        descriptor = os.open(name, flags, dir_fd=self._directory.descriptor)
        try:
            # With cached pages in its range, a write would have to wait.
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            self._start = offset - offset % _BLOCK_BYTES
            block = memoryview(self._buffer)[:_BLOCK_BYTES]
            self._stop = self._start + os.preadv(descriptor, [block], self._start)
            status = os.fstat(descriptor)
        except OSError:
            os.close(descriptor)
            raise
        self._descriptor, self._file_bytes = descriptor, status.st_size
        self._file_id = status.st_dev, status.st_ino

    def start_write(self, offset: int, data: bytes, event_descriptor: int) -> bool:
        """Return whether the write has started. Its end increments the eventfd event_descriptor."""
        head_bytes, buffer = offset % _BLOCK_BYTES, self._buffer
        start, end = offset - head_bytes, head_bytes + len(data)
        byte_count = end + -end % _BLOCK_BYTES
        if (
            self._descriptor is None
            or not self._start <= offset <= self._stop
            or byte_count > _BUFFER_BYTES
            or start + byte_count >= self._file_bytes  # The write would hide a truncation.
        ):
            return False
        buffer.move(0, start - self._start, head_bytes)
        buffer[head_bytes:end] = data
        buffer[end:byte_count] = _ZEROS[: byte_count - end]
        self._start, self._stop = start, start + byte_count
        operation = _RWF_NOWAIT, _IOCB_CMD_PWRITE, self._descriptor, self._address, byte_count
        _REQUEST.pack_into(self._request, 0, *operation, start, _IOCB_FLAG_RESFD, event_descriptor)
        self._is_refused = False
        self._event_descriptors.put(event_descriptor)
        return True

    def poll_write(self) -> bool | None:
        """Return whether the write is durable under the file's name; None while it is running."""
        if self._is_refused:
            return False
        if _call_system(_GET_EVENTS, self._context, _ZERO, _ONE, self._event, None) != 1:
            return None
        try:
            status = os.stat(self._path)  # noqa: PTH116
        except OSError:
            return False
        file_id = status.st_dev, status.st_ino
        is_intact = file_id == self._file_id and status.st_size == self._file_bytes
        return is_intact and _EVENT.unpack(self._event)[0] == self._stop - self._start

    def close_file(self) -> None:
        """Refuse writes until open_file. No write may be in progress."""
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is not None:
            os.close(descriptor)

    def close(self) -> None:
        """Wait for the write in progress, and release the kernel's resources."""
        if self._context.value:
            self._event_descriptors.put(None)
            self._submitter.join()
            _call_blocking(_DESTROY, self._context)
            self._context.value = 0
        self.close_file()

    def _submit_writes(self) -> None:
        while (event_descriptor := self._event_descriptors.get()) is not None:
            if _call_blocking(_SUBMIT, self._context, _ONE, self._requests) != 1:
                self._is_refused = True
                os.eventfd_write(event_descriptor, 1)
