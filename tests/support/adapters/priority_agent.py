"""A `pass_persist` program that gives Net-SNMP's agent a table of NTCIP 1211 requests.

It appends each accepted message to the file in its argument, with the number of rows after it.
"""

import sys
import time
from pathlib import Path

from polefuse.simulation.signals.priority_server import PriorityServer

ERRORS = {"": "DONE", "noSuchName": "not-writable"}


def serve_requests(path):
    server, lines = PriorityServer(), map(str.strip, sys.stdin)
    for command in lines:
        if command == "set":
            object_id = tuple(map(int, next(lines).strip(".").split(".")))
            value = bytes.fromhex(next(lines).partition(" ")[2].strip('"'))
            if not (error := server.apply_message(object_id, value, time.time())):
                with path.open("a") as file:
                    print(object_id[-2], len(value), len(server.rows), file=file)
            print(ERRORS.get(error, "inconsistent-value"), flush=True)
        elif command == "PING":
            print("PONG", flush=True)
        elif command:
            # The agent sets only an object that it can get.
            name = next(lines)
            print(f"{name}\nstring\n" if command == "get" else "NONE", flush=True)


if __name__ == "__main__":
    serve_requests(Path(sys.argv[1]))
