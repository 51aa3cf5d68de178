"""A recorder's log, indexed for the checks. Times are on the clock of each sector's nodes."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec

MILLISECOND_NS = 1_000_000
SECOND_NS = 1_000_000_000
FRAME_NS = 100 * MILLISECOND_NS
DEADLINE_NS = 250 * MILLISECOND_NS
POLES_PER_INTERSECTION = 4
# A pole must count as evidence again this long after the end of its fault.
POLE_RECOVERY_S = 1

ResultKey = tuple[int, int]  # intersection, frame


class Violation(NamedTuple):
    check: str
    detail: str


class Watched(NamedTuple):
    sector: int
    phase_ms: int
    clock_offset_ns: int


class Reread(NamedTuple):
    time_ns: int
    intersection: int
    frame: int
    node: int
    status: int
    digest: str | None
    newest_streamed_frame: int  # from node, for this intersection, before time_ns


class Command(NamedTuple):
    finished_ns: int
    text: str
    duration_s: float
    exit_status: int
    output: str
    sectors: list[list]  # afterwards: ID, budget_mbit_s and replica nodes of each sector


class PoleFault(NamedTuple):
    mode: str  # of the degrade_poles event
    start_s: float  # from the first audited frame
    end_s: float


def list_own_poles(intersection: int) -> range:
    return range(intersection * POLES_PER_INTERSECTION, (intersection + 1) * POLES_PER_INTERSECTION)


@dataclass
class History:
    frames: range = field(default_factory=lambda: range(0))
    finished_ns: int | None = None
    # Periods in which several nodes were faulty, in seconds from the first audited frame.
    outages_s: list[tuple[float, float]] = field(default_factory=list)
    has_slow_sensors: bool = False  # They take fewer than 10 images a second.
    watched: dict[int, Watched] = field(default_factory=dict)
    bodies: dict[str, msgspec.Raw] = field(default_factory=dict)
    first_receipt_ns: dict[ResultKey, int] = field(default_factory=dict)
    first_digest: dict[ResultKey, str] = field(default_factory=dict)
    rereads: list[Reread] = field(default_factory=list)
    lags: list[tuple[int, int]] = field(default_factory=list)  # local end time, length
    settings: list[tuple] = field(default_factory=list)  # local time, URL, retention, budgets
    adapter_intersections: list[int] = field(default_factory=list)
    scheduled_commands: list[str] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    # By intersection that was added during the recording: the first frame that must be served.
    first_frames: dict[int, int] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.digests: dict[ResultKey, set[str]] = defaultdict(set)
        # By (intersection, node): the frames of each connection, and the final reread's digests.
        self.connections: dict[tuple[int, int], list[list[int]]] = defaultdict(list)
        self.final_digests: dict[tuple[int, int], set[str]] = defaultdict(set)
        self.final_replicas: list[tuple[int, int]] = []
        self.newest_frames: dict[tuple[int, int], int] = defaultdict(int)
        self.sensor_messages: dict[int, list[dict]] = defaultdict(list)
        self.client_events: dict[int, list[tuple]] = defaultdict(list)
        self.replays: dict[int, list[str]] = defaultdict(list)  # digests, by intersection
        self.pole_faults: dict[int, list[PoleFault]] = defaultdict(list)  # by pole
        self.adapter_events: dict[tuple[str, int], list[tuple]] = defaultdict(list)

    def get_capture_ns(self, intersection: int, frame: int) -> int:
        return frame * FRAME_NS + self.watched[intersection].phase_ms * MILLISECOND_NS

    def get_elapsed_s(self, time_ns: int) -> float:
        return (time_ns - self.frames.start * FRAME_NS) / SECOND_NS

    def is_in_outage(self, time_ns: int) -> bool:
        return any(start <= self.get_elapsed_s(time_ns) <= end for start, end in self.outages_s)

    def is_frame_in_outage(self, capture_ns: int) -> bool:
        return self.is_in_outage(capture_ns) or self.is_in_outage(capture_ns + DEADLINE_NS)

    def list_pole_fault_modes(self, poles: Iterable[int], capture_ns: int) -> set[str]:
        """Return the modes of the current and just ended faults of poles."""
        return {
            fault.mode
            for pole in poles
            for fault in self.pole_faults.get(pole, ())
            if fault.start_s <= self.get_elapsed_s(capture_ns) < fault.end_s + POLE_RECOVERY_S
        }

    def is_expected(self, key: ResultKey) -> bool:
        return key[1] in self.frames and key[1] >= self.first_frames.get(key[0], 0)

    def parse_body(self, key: ResultKey) -> dict:
        return msgspec.json.decode(self.bodies[self.first_digest[key]])

    def parse_key(self, digest: str) -> ResultKey:
        body = msgspec.json.decode(self.bodies[digest])
        return body["intersection"], body["frame"]

    def list_expected_keys(self) -> list[ResultKey]:
        keys = ((intersection, frame) for frame in self.frames for intersection in self.watched)
        return list(filter(self.is_expected, keys))

    def describe_key(self, intersection: int, frame: int) -> str:
        sector, elapsed_s = self.watched[intersection].sector, (frame - self.frames.start) / 10
        return f"sector {sector} intersection {intersection} frame {frame} (at {elapsed_s:.1f} s)"

    def describe_reread(self, reread: Reread) -> str:
        return (
            f"{self.describe_key(reread.intersection, reread.frame)}: HTTP {reread.status} "
            f"from node {reread.node} at {self.get_elapsed_s(reread.time_ns):.2f} s"
        )

    def add_event(self, kind: str, time_ns: int, *fields) -> None:
        if kind == "frames":
            self.frames = range(*fields)
        elif kind == "finished":
            self.finished_ns = time_ns
        elif kind == "watched":
            self.watched[fields[0]] = Watched(*fields[1:])
        elif kind == "body":
            self.bodies[fields[0]] = fields[1]
        elif kind == "lag":
            self.lags.append((time_ns, *fields))
        elif kind == "added":
            self.first_frames[fields[0]] = fields[1]
        elif kind == "adapters":
            self.adapter_intersections.append(fields[0])
        elif kind == "scheduled":
            self.scheduled_commands = fields[0]
        elif kind == "command":
            self.commands.append(Command(time_ns, *fields))
        elif kind == "settings":
            self.settings.append((time_ns, *fields))
        else:
            time_ns += self.watched[fields[0]].clock_offset_ns
            self.add_intersection_event(kind, time_ns, *fields)

    def add_intersection_event(self, kind: str, time_ns: int, intersection: int, *fields) -> None:
        if kind == "connected":
            self.connections[intersection, fields[0]].append([])
        elif kind == "copy":
            frame, node, digest = fields
            self.first_receipt_ns.setdefault((intersection, frame), time_ns)
            self.first_digest.setdefault((intersection, frame), digest)
            self.digests[intersection, frame].add(digest)
            self.connections[intersection, node][-1].append(frame)
            self.newest_frames[intersection, node] = frame
        elif kind == "reread":
            newest_frame = self.newest_frames[intersection, fields[1]]
            self.rereads.append(Reread(time_ns, intersection, *fields, newest_frame))
        elif kind == "replayed":
            self.replays[intersection].append(fields[0])
        elif kind == "sdsm":
            self.sensor_messages[intersection].append(fields[0])
        elif kind == "history_requested":
            self.final_replicas.append((intersection, fields[0]))
        elif kind == "history":
            self.final_digests[intersection, fields[0]].add(fields[1])
        elif kind in ("ntcip", "mqtt"):
            self.adapter_events[kind, intersection].append((time_ns, *fields))
        else:
            self.client_events[intersection].append((kind, time_ns, *fields))


def load_history(log_path: Path) -> History:
    history = History()
    body_decoder = msgspec.json.Decoder(tuple[str, int, str, msgspec.Raw])
    with log_path.open("rb") as log:
        for line in log:
            decode = body_decoder.decode if line.startswith(b'["body"') else msgspec.json.decode
            history.add_event(*decode(line))
    if history.finished_ns is None or not history.list_expected_keys():
        raise SystemExit(f"{log_path}: the recording is incomplete or covers no frame")
    return history
