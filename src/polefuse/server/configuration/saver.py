"""Saves the configuration in a thread, so that a slow disk delays only the replies."""

import os
import threading
from collections.abc import Callable

from polefuse.server.configuration.files import NodeState
from polefuse.server.configuration.store import ConfigurationStore

# Called on the caller's thread after a save, with its error.
SaveCallback = Callable[[OSError | None], None]


class BackgroundSaver:
    """One save covers all requests before its start, and their callbacks run in order.

    The thread exists only during a save. descriptor is readable once finish_save would not block.
    """

    def __init__(self, store: ConfigurationStore) -> None:
        self.descriptor = os.eventfd(0)
        self._store = store
        self._thread: threading.Thread | None = None
        self._error: BaseException | None = None
        self._waiting: list[SaveCallback] = []
        self._covered: list[SaveCallback] = []  # by the running save

    @property
    def is_running(self) -> bool:
        return self._thread is not None

    def request_save(self, callback: SaveCallback = lambda _: None) -> None:
        """Call callback once the present state of the store is durable, or cannot be saved."""
        self._waiting.append(callback)

    def start_save(self) -> None:
        """Start a save if one is requested and none is running."""
        if self._waiting and not self._thread:
            self._covered, self._waiting, self._error = self._waiting, [], None
            state = self._store.get_state()
            self._thread = threading.Thread(target=self._save_state, args=(state,), daemon=True)
            self._thread.start()

    def finish_save(self) -> None:
        """Wait for the running save, if there is one, and call its callbacks."""
        if self._thread:
            self._thread.join()
            self._thread = None
            os.eventfd_read(self.descriptor)
            if not isinstance(error := self._error, OSError | None):
                raise error
            for callback in self._covered:
                callback(error)

    def _save_state(self, state: NodeState) -> None:
        try:
            self._store.files.save_state(state)
        except BaseException as error:
            self._error = error
        os.eventfd_write(self.descriptor, 1)
