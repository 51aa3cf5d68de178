"""Adapters and a simulated controller in virtual time, with scripted traffic."""

import heapq
import itertools
import math
import random

from polefuse.adapters import object_ids
from polefuse.adapters.controller_file import ControllerSettings, PrioritySettings
from polefuse.adapters.controller_session import ControllerSession, SessionOptions
from polefuse.adapters.snmp import parse_message
from polefuse.maps.documents import MapContext
from polefuse.results.schema import DetectedObject, Result
from polefuse.simulation.signals.controller import SimulatedController
from polefuse.simulation.signals.timing import TimingPlan
from tests.support.maps import CENTRE, build_map

START_S = 1_800_000_000
STEP_S = 0.01
RESULT_LATENCY_S = 0.15
SIZES_M = {"bus": (12, 2.5), "car": (4.5, 1.8), "cyclist": (1.8, 0.6), "pedestrian": (0.6, 0.6)}
MESSAGE_NAMES = {
    object_ids.PRIORITY_CANCEL: "cancel",
    object_ids.PRIORITY_CLEAR: "clear",
    **dict.fromkeys(object_ids.PRIORITY_REQUEST.values(), "request"),
    **dict.fromkeys(object_ids.PRIORITY_UPDATE.values(), "update"),
}


def build_road_user(class_name, y_m, speed_m_s=0.0, x_m=2.0, object_id=1, **fields):
    """Return a road user that faces north."""
    values = {"score": 0.9, "vx_m_s": 0.0, "heading_rad": math.pi / 2} | fields
    length_m, width_m = SIZES_M[class_name]
    return DetectedObject(
        object_id,
        class_name,
        x_m=x_m,
        y_m=y_m,
        vy_m_s=speed_m_s,
        length_m=length_m,
        width_m=width_m,
        covariance_m2=(0.1, 0, 0.1),
        **values,
    )


def drive_north(class_name, start_s, speed_m_s=10.0, start_m=-190, **fields):
    """Return the traffic of one vehicle that is at start_m at start_s, and leaves at 40 m."""

    def list_objects(time_s):
        y_m = start_m + speed_m_s * (time_s - start_s)
        return (
            [build_road_user(class_name, y_m, speed_m_s, **fields)] if start_m <= y_m < 40 else []
        )

    return list_objects


def join_traffic(*sources):
    return lambda time_s: [item for source in sources for item in source(time_s) or ()]


def build_frame(objects, time_s, **fields):
    """Return the result that was captured time_s after START_S; an abstain if objects is None."""
    frame, status = round(10 * (START_S + time_s)), "abstain" if objects is None else "result"
    return Result(0, frame, 100 * frame, status, None, 0, objects or [], [], [], "", **fields)


def build_context(range_m=200.0):
    return MapContext(0, CENTRE.name, CENTRE.latitude, CENTRE.longitude, range_m, 1, "")


class VirtualSignal:
    """sessions holds the running adapters by name. Times count from START_S.

    Attributes:
        paused: The names of those that neither run nor receive.
        unsubscribed: The names of those that run, but receive no results.
        messages: The time, the name and the value of each priority message at the controller.
    """

    def __init__(self, features, list_objects, priority=None, seed=0, plan=None):
        self.map, self.list_objects = build_map(features), list_objects
        self.settings = ControllerSettings(
            0, "cabinet", "private", priority=priority or PrioritySettings()
        )
        self.controller = SimulatedController(
            plan or TimingPlan(), self.map.zones, "private", START_S
        )
        self.sessions, self.paused, self.records, self.messages = {}, set(), [], []
        self.unsubscribed, self.result_fields = set(), {}
        self.loss, self.max_delay_s, self.are_adapters_connected = 0, 0, True
        self.time_s, self.max_open_count, self.random = 0.0, 0, random.Random(seed)
        self._steps, self._serials, self._queue = itertools.count(), itertools.count(), []

    def start_adapter(self, name="primary", adherence=None):
        options = SessionOptions(name == "standby", adherence, self.records.append)
        session = ControllerSession(
            self.settings, options, self.random.getrandbits(30), self.time_s
        )
        session.client.addresses, self.sessions[name] = ["cabinet"], session
        session.resume_s = self.time_s + 0.5 * options.is_standby
        session.set_map(self.map, build_context())
        return session

    def list_open_strategies(self):
        return [row.strategy for row in self.controller.priority.rows if row.is_open]

    def list_message_times(self, name):
        return [time_s for time_s, key, _ in self.messages if key == name]

    def run_until(self, end_s):
        while self.time_s < end_s:
            step = next(self._steps)
            self.time_s = now_s = step * STEP_S
            running = {key: item for key, item in self.sessions.items() if key not in self.paused}
            if step % 10 == 0:
                self.controller.advance_time(START_S + now_s)
                self._renew_lease(running)
            if step % 10 == 5:
                capture_s = now_s - RESULT_LATENCY_S
                result = build_frame(self.list_objects(capture_s), capture_s, **self.result_fields)
                for name in (key for key in running if key not in self.unsubscribed):
                    running[name].add_result(result, START_S + now_s, now_s)
            while self._queue and self._queue[0][0] <= now_s:
                self._deliver_datagram(*heapq.heappop(self._queue)[2:], running)
            for session in running.values():
                session.advance_time(START_S + now_s, now_s)
                while session.client.datagrams:
                    self._send_datagram(session.client.datagrams.pop(0)[0], session, True)

    def _renew_lease(self, running):
        if self.are_adapters_connected and {"primary", "standby"} <= running.keys():
            lease_s = min(running["primary"].get_remaining_lease_s(self.time_s), 0.5)
            if lease_s:
                running["standby"].resume_s = self.time_s + lease_s

    def _send_datagram(self, data, session, is_request):
        if self.random.random() >= self.loss:
            due_s = self.time_s + self.random.uniform(0, self.max_delay_s)
            heapq.heappush(self._queue, (due_s, next(self._serials), data, session, is_request))

    def _deliver_datagram(self, data, session, is_request, running):
        if is_request:
            for key, value in parse_message(data).decode_bindings().items():
                if key in MESSAGE_NAMES:
                    self.messages.append((self.time_s, MESSAGE_NAMES[key], value))
            response = self.controller.answer_datagram(data, START_S + self.time_s)
            self.max_open_count = max(self.max_open_count, len(self.list_open_strategies()))
            self._send_datagram(response, session, False)
        elif session in running.values():
            session.client.receive_datagram(data, "cabinet", self.time_s)
