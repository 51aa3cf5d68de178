"""Every check of the audit passes on a correct history, and fails on a planted fault."""

import json

import pytest

from audit.adapter_checks import ADAPTER_CHECKS
from audit.client_checks import CLIENT_CHECKS
from audit.history import FRAME_NS, MILLISECOND_NS, History, PoleFault
from audit.radio_checks import RADIO_CHECKS, SectorTraffic
from audit.recorder import CLIENT_NODE
from audit.sector_checks import Outcome, check_fused_frames, check_missing_evidence, check_outcomes

FRAMES = range(1000, 1100)
KEY = (0, 1050)  # (intersection, frame), and also (pole, frame)
DIGEST = "1050"
CAPTURE_NS = KEY[1] * FRAME_NS
LATE_NS = CAPTURE_NS + 251 * MILLISECOND_NS
CAR = {"id": 7, "class": "car", "score": 0.9, "x_m": 20, "y_m": 2, "length_m": 4, "width_m": 2}
UNFLAGGED_SILENT_POLE = {
    "impaired_poles": [{"pole": 1, "reason": "silent"}],
    "unobserved_area_m": {"vehicles": [], "pedestrians": []},
}


def build_body(frame, /, **overrides):
    body = {
        "intersection": 0,
        "frame": frame,
        "capture_time_ms": frame * 100,
        "status": "result",
        "abstain_reason": None,
        "is_incomplete": False,
        "evidence_age_ms": 0,
        "objects": [CAR],
        "hazards": [],
        "tokens": [{"pole": 0, "indices": [3], "rates": [8]}],
    }
    return json.dumps(body | overrides).encode()


def build_sensor_message(frame, offset_x=20, offset_y=200):
    minute, millisecond = divmod(frame * 100, 60_000)
    stamp = {"year": 1970, "month": 1, "day": 1, "hour": 0, "minute": minute, "second": millisecond}
    objects = [{"detObjCommon": {"pos": {"offsetX": offset_x, "offsetY": offset_y}}}]
    return {"value": {"sDSMTimeStamp": stamp, "objects": objects}}


class Recording:
    """A correct history of one intersection with one pole, and methods that plant faults."""

    def __init__(self):
        self.history, self.traffic = History(), SectorTraffic(0, {}, {})
        add_event = self.history.add_event
        add_event("watched", 0, 0, 0, 0, 0)
        add_event("frames", 0, FRAMES.start, FRAMES.stop)
        add_event("settings", 0, "url", 30, [[0, 0.02]])
        add_event("connected", 0, 0, 0)
        add_event("adapters", 0, 0)
        for text in ("site set-budget 0 0.02", "site drain-node 3"):
            self.add_command(text, 0)
        self.outcomes = [Outcome(0, frame, frame * FRAME_NS, 1, None, 1, 1) for frame in FRAMES]
        add_event("mqtt", FRAMES.start * FRAME_NS, 0, "result")
        for frame in FRAMES:
            capture_ns = frame * FRAME_NS
            received_ns = capture_ns + 90 * MILLISECOND_NS
            add_event("body", received_ns, str(frame), build_body(frame))
            add_event("copy", received_ns, 0, frame, 0, str(frame))
            add_event("yielded", received_ns, 0, frame, json.loads(build_body(frame)))
            add_event("reread", received_ns, 0, frame, 1, 200, str(frame))
            add_event("replayed", received_ns, 0, str(frame))
            for node in (0, 1):
                add_event("history", received_ns, 0, node, str(frame))
            add_event("ntcip", received_ns, 0, 0)
            add_event("sdsm", received_ns, 0, build_sensor_message(frame))
            row = {"token_indices": [3], "token_rates": [8], "delivered_ns": capture_ns}
            grant = {"grant_id": 1, "byte_limit": 200, "wildcard_count": 0}
            upload = {"wire_bytes": 120, "is_hello": False, "sent_ns": capture_ns}
            self.traffic.grants[0, frame] = [row | grant, row | grant]
            self.traffic.uploads[0, frame] = [row | upload]
        add_event("history_requested", FRAMES.stop * FRAME_NS, 0, 0)
        add_event("finished", FRAMES.stop * FRAME_NS)

    def find_violated_checks(self):
        results = [check(self.history) for check in CLIENT_CHECKS + ADAPTER_CHECKS]
        results.append(check_outcomes(self.history, 0, self.outcomes))
        results.append(check_fused_frames(self.history, self.traffic, self.outcomes))
        results.append(check_missing_evidence(self.history, self.traffic, self.outcomes))
        results += [check(self.history, self.traffic) for check in RADIO_CHECKS]
        return {violation.check for violations in results for violation in violations}

    def add_event(self, kind, *fields):
        self.history.add_event(kind, LATE_NS, 0, *fields)

    def set_receipt(self, received_ns):
        self.history.first_receipt_ns[KEY] = received_ns

    def drop_receipt(self):
        del self.history.first_receipt_ns[KEY]

    def replace_client_events(self, count, *events):
        self.history.client_events[0][50 : 50 + count] = events

    def replace_stored_result(self, digest):
        self.history.bodies["other"] = build_body(KEY[1], objects=[])
        for node in (0, 1):
            self.history.final_digests[0, node] ^= {DIGEST, digest}

    def stream_without_final_reread(self):
        del self.history.final_digests[0, 0]

    def edit_body(self, overrides):
        self.history.bodies[DIGEST] = build_body(KEY[1], **overrides)

    def edit_upload(self, overrides):
        self.traffic.uploads[KEY][0].update(overrides)

    def add_upload(self, pole, overrides):
        upload = self.traffic.uploads[KEY][0] | overrides
        self.traffic.uploads.setdefault((pole, KEY[1]), []).append(upload)

    def edit_grants(self, *overrides):
        self.traffic.grants[KEY] = [self.traffic.grants[KEY][0] | item for item in overrides]

    def lower_budget(self):
        self.history.add_event("settings", FRAMES.start * FRAME_NS, "url", 30, [[0, 0.01]])

    def abstain_for_frames(self, frame_count):
        for frame in range(KEY[1], KEY[1] + frame_count):
            self.history.bodies[str(frame)] = build_body(frame, status="abstain")

    def mark_frames_incomplete(self, frame_count):
        for frame in range(KEY[1], KEY[1] + frame_count):
            self.history.bodies[str(frame)] = build_body(frame, is_incomplete=True)

    def degrade_poles(self, mode, poles):
        for pole in poles:
            self.history.pole_faults[pole].append(PoleFault(mode, 4, 6))

    def end_alarm(self, score):
        for frame, is_alarm in ((KEY[1] - 1, True), (KEY[1], False)):
            hazard = {"a_id": 7, "b_id": 7, "score": score, "is_alarm": is_alarm}
            self.history.bodies[str(frame)] = build_body(frame, hazards=[hazard])

    def replace_replayed_results(self, *digests):
        self.history.bodies["other"] = build_body(KEY[1], objects=[])
        self.history.replays[0][50:51] = digests

    def stall_replay(self):
        self.history.frames = range(FRAMES.start, FRAMES.stop + 101)

    def age_slow_view(self, age_ms):
        self.history.has_slow_sensors = True
        self.edit_body({"evidence_age_ms": age_ms})

    def age_slow_view_without_uploads(self):
        self.age_slow_view(500)
        for age in range(3):
            del self.traffic.uploads[0, KEY[1] - age]

    def add_command(self, text, exit_status):
        self.history.scheduled_commands.append(text)
        if exit_status is not None:
            self.history.add_event("command", 0, text, 1, exit_status, "", [[0, 0.02, [0, 1, 2]]])

    def edit_outcome(self, overrides):
        self.outcomes[50] = self.outcomes[50]._replace(**overrides)

    def discard_arrived_tokens(self):
        self.edit_outcome({"token_count": 0})
        for pole in range(20):
            self.add_upload(pole, {})

    def abstain_despite_uploads(self, pole_count):
        self.edit_outcome({"abstain_reason": "no_evidence"})
        for pole in range(1, pole_count):
            self.add_upload(pole, {})

    def renumber_objects(self):
        for frame, first_id in ((KEY[1] - 1, 0), (KEY[1], 10)):
            objects = [CAR | {"id": first_id + index} for index in range(10)]
            self.history.bodies[str(frame)] = build_body(frame, objects=objects)

    def replace_sensor_messages(self, start, stop, *messages):
        self.history.sensor_messages[0][start:stop] = messages

    def edit_adapter_events(self, kind, count, *values):
        self.history.adapter_events[kind, 0][count:] = [(LATE_NS, value) for value in values]


YIELDED = ("yielded", CAPTURE_NS, KEY[1], json.loads(build_body(KEY[1])))
HELLO = {"is_hello": True, "wire_bytes": 65}
SWAPPED_AXES = build_sensor_message(KEY[1], 200, 20)
PLANTED_FAULTS = [
    ("P1 latency of stream", Recording.set_receipt, LATE_NS),
    ("P1 latency of stream", Recording.set_receipt, CAPTURE_NS - 1),
    ("P1 missing from stream", Recording.drop_receipt),
    ("P1 missing from client", Recording.replace_client_events, 1),
    (
        "P1 latency of client",
        Recording.replace_client_events,
        1,
        ("yielded", LATE_NS, *YIELDED[2:]),
    ),
    ("P2 differing copies", Recording.add_event, "copy", KEY[1], 0, "other"),
    ("P2 stream order", Recording.add_event, "copy", KEY[1], 0, DIGEST),
    ("P2 client order", Recording.replace_client_events, 1, YIELDED, YIELDED),
    ("P2 client order", Recording.replace_client_events, 1),
    ("P2 client content", Recording.edit_body, {"objects": []}),
    ("P2 client content", Recording.edit_body, {"objects": [CAR | {"score": 0.8}]}),
    ("client exception", Recording.add_event, "client_error", "RequestError()"),
    ("client silent", Recording.replace_client_events, 6),
    ("P3 reread differs", Recording.add_event, "reread", KEY[1], 1, 200, "other"),
    ("P3 reread refused", Recording.add_event, "reread", KEY[1], 1, 404, None),
    ("P3 expired early", Recording.add_event, "reread", KEY[1], 1, 410, None),
    ("P3 reread unavailable", Recording.add_event, "reread", KEY[1], CLIENT_NODE, 0, None),
    ("P3 absent from final reread", Recording.replace_stored_result, DIGEST),
    ("P3 history differs", Recording.replace_stored_result, "other"),
    ("P4 budget", Recording.edit_grants, {}, {"grant_id": 2, "delivered_ns": None}),
    ("P4 budget", Recording.add_upload, 5, HELLO),
    ("P4 budget", Recording.lower_budget),
    ("P4 hello", Recording.add_upload, 1, HELLO),
    ("P4 datagram size", Recording.edit_upload, {"wire_bytes": 1201}),
    ("P4 byte limit", Recording.add_upload, 0, {}),
    ("P4 upload without grant", Recording.edit_grants, {"delivered_ns": None}),
    ("P4 ungranted token", Recording.edit_upload, {"token_indices": [4]}),
    ("P4 ungranted token", Recording.edit_upload, {"token_rates": [12]}),
    ("P5 token not arrived", Recording.edit_upload, {"delivered_ns": LATE_NS}),
    ("P7 result without upload", Recording.edit_upload, HELLO),
    ("P7 evidence age", Recording.edit_body, {"evidence_age_ms": 300}),
    ("P7 evidence age", Recording.age_slow_view, 900),
    ("P7 result without upload", Recording.age_slow_view_without_uploads),
    ("P7 result from blind poles", Recording.degrade_poles, "blind", range(4)),
    ("P7 result from blind poles", Recording.degrade_poles, "frozen", range(4)),
    ("P7 tokens of a blind pole", Recording.degrade_poles, "noise", [0]),
    ("P2 replay order", Recording.replace_replayed_results),
    ("P2 replay order", Recording.replace_replayed_results, DIGEST, DIGEST),
    ("P3 replay differs", Recording.replace_replayed_results, "other"),
    ("replay stalled", Recording.stall_replay),
    ("alarm ended early", Recording.end_alarm, 0.2),
    ("result flags", Recording.edit_body, {"is_incomplete": None}),
    ("P7 unobserved area", Recording.edit_body, UNFLAGGED_SILENT_POLE),
    ("ntcip hides blindness", Recording.mark_frames_incomplete, 14),
    ("P7 malformed abstain", Recording.edit_body, {"status": "abstain", "objects": []}),
    ("result identity", Recording.edit_body, {"capture_time_ms": 1}),
    ("result object IDs", Recording.edit_body, {"hazards": [{"a_id": 7, "b_id": 8}]}),
    ("ntcip hides blindness", Recording.abstain_for_frames, 14),
    ("mqtt hides blindness", Recording.abstain_for_frames, 8),
    ("ntcip does not resume", Recording.edit_adapter_events, "ntcip", 50, 1),
    ("mqtt does not resume", Recording.edit_adapter_events, "mqtt", 1, "unavailable"),
    ("ntcip heartbeat", Recording.edit_adapter_events, "ntcip", 50),
    ("ntcip wrong call", Recording.add_event, "ntcip", 2),
    ("mqtt does not resume", Recording.edit_adapter_events, "mqtt", 1, "incomplete"),
    ("mqtt SDSM missing", Recording.replace_sensor_messages, 50, 51),
    ("mqtt SDSM order", Recording.replace_sensor_messages, 50, 50, build_sensor_message(KEY[1])),
    ("mqtt SDSM content", Recording.replace_sensor_messages, 50, 51, SWAPPED_AXES),
    ("adapter silent", Recording.replace_sensor_messages, 0, len(FRAMES)),
    ("command failed", Recording.add_command, "site rebalance", 1),
    ("command unfinished", Recording.add_command, "site rebalance", None),
    ("command without effect", Recording.add_command, "site drain-node 2", 0),
    ("command without effect", Recording.add_command, "site set-budget 0 5", 0),
    ("command without effect", Recording.add_command, "site add-intersections new.csv", 0),
    ("P3 absent from one replica", Recording.add_event, "history", 2, DIGEST),
    ("P3 absent from one replica", Recording.stream_without_final_reread),
    ("object IDs all changed", Recording.renumber_objects),
    ("P1 missing in sector", Recording.edit_outcome, {"latency_ns": None}),
    ("P1 latency in sector", Recording.edit_outcome, {"latency_ns": LATE_NS - CAPTURE_NS}),
    ("P2 differing copies in sector", Recording.edit_outcome, {"digest_count": 2}),
    ("abstain for failover", Recording.edit_outcome, {"abstain_reason": "failover"}),
    ("frame without tokens", Recording.discard_arrived_tokens),
    ("abstain for no_evidence despite uploads", Recording.abstain_despite_uploads, 4),
]


def test_correct_history_has_no_violation():
    assert Recording().find_violated_checks() == set()


@pytest.mark.parametrize("fault", PLANTED_FAULTS, ids=lambda fault: fault[0])
def test_planted_fault_is_reported(fault):
    expected_check, plant_fault, *arguments = fault
    recording = Recording()
    plant_fault(recording, *arguments)
    assert expected_check in recording.find_violated_checks()


def test_outage_exempts_deadlines_but_not_agreement():
    recording = Recording()
    recording.history.outages_s = [(4.9, 5.1)]
    recording.drop_receipt()
    recording.add_event("reread", KEY[1], 1, 200, "other")
    assert recording.find_violated_checks() == {"P3 reread differs"}


def test_no_evidence_is_accepted_if_a_pole_had_no_upload():
    recording = Recording()
    recording.abstain_despite_uploads(3)
    assert "abstain for no_evidence despite uploads" not in recording.find_violated_checks()


def test_no_evidence_is_accepted_if_the_uploads_are_from_blind_poles():
    recording = Recording()
    recording.abstain_despite_uploads(4)
    recording.degrade_poles("blind", range(4))
    assert "abstain for no_evidence despite uploads" not in recording.find_violated_checks()


@pytest.mark.parametrize("mode", ["blind", "misaligned", "stale"])
def test_no_evidence_is_reported_although_one_pole_is_faulty(mode):
    recording = Recording()
    recording.abstain_despite_uploads(4)
    recording.degrade_poles(mode, [0])
    assert "abstain for no_evidence despite uploads" in recording.find_violated_checks()


def test_slow_sensors_may_have_an_older_view_while_they_upload():
    recording = Recording()
    recording.age_slow_view(899)
    assert not {check for check in recording.find_violated_checks() if check.startswith("P7")}


def test_alarm_may_end_after_two_low_scores():
    recording = Recording()
    recording.end_alarm(0.05)
    assert "alarm ended early" not in recording.find_violated_checks()


def test_added_intersection_is_expected_from_its_first_frame():
    recording = Recording()
    recording.drop_receipt()
    recording.history.add_event("added", 0, 0, KEY[1] + 1)
    assert recording.find_violated_checks() == set()
    recording.history.add_event("added", 0, *KEY)
    assert recording.find_violated_checks() == {"P1 missing from stream"}


def test_added_intersection_may_abstain_before_its_first_frame_but_not_be_late():
    recording = Recording()
    recording.history.add_event("added", 0, 0, KEY[1] + 1)
    recording.edit_outcome({"abstain_reason": "failover", "latency_ns": LATE_NS - CAPTURE_NS})
    assert recording.find_violated_checks() == {"P1 latency in sector"}


def test_retiring_replica_streams_but_needs_no_final_reread():
    recording = Recording()
    recording.stream_without_final_reread()
    recording.history.final_replicas.clear()
    assert recording.find_violated_checks() == set()


def test_occupied_zone_without_a_call_is_reported():
    recording = Recording()
    for frame in FRAMES:
        recording.history.bodies[str(frame)] = build_body(frame, objects=[CAR | {"x_m": 2}])
    assert "ntcip wrong call" in recording.find_violated_checks()


@pytest.mark.parametrize(("abstain_count", "is_wrong"), [(7, False), (0, True)])
def test_call_may_outlast_its_result_only_during_abstains(abstain_count, is_wrong):
    recording, frame = Recording(), KEY[1]
    bodies = recording.history.bodies
    bodies[str(frame - 8)] = build_body(frame - 8, objects=[CAR | {"x_m": 2}])
    for earlier in range(frame - abstain_count, frame):
        bodies[str(earlier)] = build_body(earlier, status="abstain", objects=[])
    recording.history.adapter_events["ntcip", 0] = [(frame * FRAME_NS, 2)]
    assert ("ntcip wrong call" in recording.find_violated_checks()) == is_wrong


def test_receipt_times_include_the_clock_offset():
    history = History()
    history.add_event("watched", 0, 0, 0, 0, 300)
    history.add_event("connected", 0, 0, 0)
    history.add_event("copy", 50, *KEY, 0, DIGEST)
    assert history.first_receipt_ns[KEY] == 350
