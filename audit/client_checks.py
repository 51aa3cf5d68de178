"""Checks that need only what the clients received: P1, P2, P3 and the form of a result."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from audit.history import DEADLINE_NS, MILLISECOND_NS, SECOND_NS, History, Violation
from audit.recorder import CLIENT_NODE, NO_RESPONSE
from audit.retention import RetentionTimeline, check_expiry
from audit.site_changes import check_commands
from audit.view_checks import check_views

ABSTAIN_REASONS = {"no_evidence", "failover", "overload", "outage"}
# The client's timeout is 350 ms; the rest allows for scheduling.
MAX_CLIENT_SILENCE_NS = 600 * MILLISECOND_NS
# The final reread skips frames that are about to expire.
EXPIRY_MARGIN_NS = 2 * SECOND_NS
# After a restart of the whole group, frames this close before it are unreadable until all three
# nodes are back. check_final_history still requires them.
HISTORY_FLUSH_NS = 2 * SECOND_NS
# A replay raises an error after 10 s without progress.
MAX_REPLAY_LAG_FRAMES = 100
RETRYABLE_STATUSES = {NO_RESPONSE, 421, 503}
# This many objects cannot all leave an intersection within one frame.
MIN_TRACKED_OBJECT_COUNT = 10
# An alarm ends only after two consecutive scores below this.
ALARM_HOLD_SCORE = 0.11


def check_deadlines(history: History) -> Iterator[Violation]:
    yielded_ns = {
        (intersection, event[2]): event[1]
        for intersection, events in history.client_events.items()
        for event in events
        if event[0] == "yielded"
    }
    for key in history.list_expected_keys():
        capture_ns = history.get_capture_ns(*key)
        if history.is_frame_in_outage(capture_ns):
            continue
        for source, receipts_ns in (("stream", history.first_receipt_ns), ("client", yielded_ns)):
            if key not in receipts_ns:
                yield Violation(f"P1 missing from {source}", history.describe_key(*key))
                break
            latency_ns = receipts_ns[key] - capture_ns
            if not 0 <= latency_ns <= DEADLINE_NS:
                local_ns = capture_ns - history.watched[key[0]].clock_offset_ns
                lags_ns = [
                    lag_ns
                    for end_ns, lag_ns in history.lags
                    if local_ns <= end_ns <= local_ns + latency_ns + lag_ns
                ]
                yield Violation(
                    f"P1 latency of {source}",
                    f"{history.describe_key(*key)}: {latency_ns / 1e6:.0f} ms, "
                    f"recorder lag {max(lags_ns, default=0) / 1e6:.0f} ms",
                )
                break


def check_agreement(history: History) -> Iterator[Violation]:
    for key, digests in history.digests.items():
        if len(digests) > 1:
            yield Violation("P2 differing copies", f"{history.describe_key(*key)}: {digests}")
    for (intersection, node), connections in history.connections.items():
        for frames in connections:
            for previous, frame in pairwise(frames):
                if frame <= previous:
                    detail = f"{history.describe_key(intersection, frame)} from node {node}"
                    yield Violation("P2 stream order", f"{detail} follows frame {previous}")


def check_client_sequence(history: History) -> Iterator[Violation]:
    for intersection, events in history.client_events.items():
        next_frame = None
        for kind, _, *fields in events:
            if kind == "client_error":
                yield Violation("client exception", f"intersection {intersection}: {fields[0]}")
            elif kind != "unavailable":
                key = (intersection, fields[0])
                if next_frame not in (None, fields[0]):
                    detail = f"{history.describe_key(*key)}: expected frame {next_frame}"
                    yield Violation("P2 client order", detail)
                next_frame = (fields[1] if kind == "gap" else fields[0]) + 1
                is_comparable = kind == "yielded" and key in history.first_digest
                if is_comparable and fields[1] != history.parse_body(key):
                    yield Violation("P2 client content", history.describe_key(*key))


def check_client_silence(history: History) -> Iterator[Violation]:
    """The client yields an outcome or Unavailable at all times, also during an outage."""
    for intersection in history.watched:
        first_frame = history.first_frames.get(intersection, history.frames.start)
        start_ns = history.get_capture_ns(intersection, first_frame)
        end_ns = history.get_capture_ns(intersection, history.frames.stop)
        times_ns = [event[1] for event in history.client_events[intersection]]
        times_ns = [time_ns for time_ns in times_ns if start_ns < time_ns < end_ns]
        for previous_ns, time_ns in pairwise([start_ns, *times_ns, end_ns]):
            if time_ns - previous_ns > MAX_CLIENT_SILENCE_NS:
                yield Violation(
                    "client silent",
                    f"intersection {intersection}: no event for {(time_ns - previous_ns) / 1e6:.0f}"
                    f" ms from {history.get_elapsed_s(previous_ns):.1f} s",
                )


def check_rereads(history: History) -> Iterator[Violation]:
    for reread in history.rereads:
        key = (reread.intersection, reread.frame)
        detail = history.describe_reread(reread)
        if reread.status == 200:
            if reread.digest != history.first_digest[key]:
                yield Violation("P3 reread differs", detail)
        elif reread.status == 410:
            continue  # See check_expiry.
        elif reread.status not in RETRYABLE_STATUSES:
            yield Violation("P3 reread refused", detail)
        elif reread.node == CLIENT_NODE:
            capture_ns = history.get_capture_ns(*key)
            times_ns = (reread.time_ns, capture_ns, capture_ns + HISTORY_FLUSH_NS)
            if not any(map(history.is_in_outage, times_ns)):
                yield Violation("P3 reread unavailable", detail)


def check_final_history(history: History) -> Iterator[Violation]:
    """Each unexpired delivery is in the final reread of every running replica.

    A replica is running if it streamed the last audited frame or answered the final reread.
    """
    stored = defaultdict(set)
    for digest in set().union(*history.final_digests.values()):
        stored[history.parse_key(digest)].add(digest)
    expired_ns = RetentionTimeline(history).compute_upper_bound_ns(history.finished_ns)
    streaming = {
        key for key in history.final_replicas if history.newest_frames[key] >= history.frames[-1]
    }
    running_nodes = defaultdict(list)
    for intersection, node in history.final_digests.keys() | streaming:
        running_nodes[intersection].append(node)
    for key in history.list_expected_keys():
        is_retained = history.get_capture_ns(*key) > expired_ns + EXPIRY_MARGIN_NS
        if len(stored[key] | history.digests.get(key, set())) > 1:
            yield Violation("P3 history differs", history.describe_key(*key))
        elif is_retained and key in history.digests and not stored[key]:
            yield Violation("P3 absent from final reread", history.describe_key(*key))
        elif is_retained:
            for node in running_nodes[key[0]]:
                if not stored[key] <= history.final_digests[key[0], node]:
                    detail = f"{history.describe_key(*key)} on node {node}"
                    yield Violation("P3 absent from one replica", detail)


def check_object_continuity(history: History) -> Iterator[Violation]:
    """Object IDs survive a change of the frame's owner."""
    for intersection in history.watched:
        previous_ids: set[int] = set()
        for frame in history.frames:
            key = (intersection, frame)
            objects = history.parse_body(key)["objects"] if key in history.first_digest else []
            object_ids = {item["id"] for item in objects}
            is_busy = min(len(previous_ids), len(object_ids)) >= MIN_TRACKED_OBJECT_COUNT
            is_in_outage = history.is_frame_in_outage(history.get_capture_ns(*key))
            if is_busy and not is_in_outage and previous_ids.isdisjoint(object_ids):
                yield Violation("object IDs all changed", history.describe_key(*key))
            previous_ids = object_ids


def check_alarm_continuity(history: History) -> Iterator[Violation]:
    """An alarm lasts until its score is low twice in a row, also across a takeover."""
    for intersection in history.watched:
        alarm_scores: dict[frozenset[int], float] = {}
        for frame in history.frames:
            key = (intersection, frame)
            hazards = history.parse_body(key)["hazards"] if key in history.first_digest else []
            pairs = {frozenset((item["a_id"], item["b_id"])): item for item in hazards}
            for pair in pairs.keys() & alarm_scores.keys():
                scores = alarm_scores[pair], pairs[pair]["score"]
                if (
                    max(scores) >= ALARM_HOLD_SCORE
                    and not pairs[pair]["is_alarm"]
                    and not history.is_frame_in_outage(history.get_capture_ns(*key))
                ):
                    detail = f"{history.describe_key(*key)}: scores = {scores}"
                    yield Violation("alarm ended early", detail)
            alarm_scores = {
                pair: item["score"] for pair, item in pairs.items() if item.get("is_alarm")
            }


def check_replays(history: History) -> Iterator[Violation]:
    """A replay has the delivered bytes, and skips only undelivered frames of an outage."""
    for intersection, digests in history.replays.items():
        keys = list(map(history.parse_key, digests))
        for previous, key in pairwise(keys):
            skipped = [(intersection, frame) for frame in range(previous[1] + 1, key[1])]
            is_explained = all(
                item not in history.first_digest
                and history.is_frame_in_outage(history.get_capture_ns(*item))
                for item in skipped
            )
            if key[0] != intersection or key[1] <= previous[1] or not is_explained:
                detail = f"{history.describe_key(*key)} follows frame {previous[1]}"
                yield Violation("P2 replay order", detail)
        for key, digest in zip(keys, digests, strict=True):
            if history.first_digest.get(key, digest) != digest:
                yield Violation("P3 replay differs", history.describe_key(*key))
        if keys[-1][1] < history.frames[-1] - MAX_REPLAY_LAG_FRAMES:
            yield Violation("replay stalled", f"after {history.describe_key(*keys[-1])}")


def check_bodies(history: History) -> Iterator[Violation]:
    for key in history.first_digest:
        body, detail = history.parse_body(key), history.describe_key(*key)
        identity = (body["intersection"], body["frame"], body["capture_time_ms"] * MILLISECOND_NS)
        if identity != (*key, history.get_capture_ns(*key)):
            yield Violation("result identity", f"{detail}: body has {identity}")
        object_ids = {item["id"] for item in body["objects"]}
        members = {item[name] for item in body["hazards"] for name in ("a_id", "b_id")}
        members |= {item["duplicate_of"] for item in body["objects"] if "duplicate_of" in item}
        if len(object_ids) < len(body["objects"]) or members - object_ids:
            yield Violation("result object IDs", detail)
        flags = [body.get("is_incomplete"), *(item.get("is_alarm") for item in body["hazards"])]
        if not all(isinstance(flag, bool) for flag in flags):
            yield Violation("result flags", f"{detail}: is_incomplete and is_alarm are {flags}")
        if area := body.get("unobserved_area_m"):
            has_area = bool(area["vehicles"] or area["pedestrians"])
            # No pole of the simulated world declares a field of view.
            is_provisional = has_area and not (body["is_incomplete"] or body["impaired_poles"])
            is_flag_right = has_area if body["is_incomplete"] else not body["impaired_poles"]
            if area.get("is_provisional", False) != is_provisional or not is_flag_right:
                yield Violation("P7 unobserved area", detail)
        is_malformed = body["abstain_reason"] not in ABSTAIN_REASONS or body["objects"]
        if body["status"] == "abstain" and is_malformed:
            yield Violation("P7 malformed abstain", detail)


CLIENT_CHECKS = (
    check_deadlines,
    check_agreement,
    check_client_sequence,
    check_client_silence,
    check_rereads,
    check_final_history,
    check_object_continuity,
    check_alarm_continuity,
    check_replays,
    check_bodies,
    check_views,
    check_expiry,
    check_commands,
)
