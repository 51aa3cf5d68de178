"""Replays a real controller's event log through the adapter's polls, and compares the two logs.

Run `python -m benchmarks.signal_log LOG.parquet`, for example with the sample of the atspm package.
With --output, it writes the real log with the adapter's phase events, for examples/atspm_report.py.
"""

import argparse
import bisect
import random
from collections import defaultdict
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from polefuse.adapters import snmp
from polefuse.adapters.controller_lease import ControllerLease
from polefuse.adapters.object_ids import PHASE_RING_COLUMN, PhaseColumn, Termination
from polefuse.adapters.signal_log.phases import POLL_INTERVAL_S, PhasePoller, RedIntervals
from polefuse.adapters.signal_log.records import EventCode
from polefuse.adapters.snmp_client import SnmpClient

# By event code, the columns whose bit it sets and those whose bit it clears.
EFFECTS = {
    0: ([PhaseColumn.PHASE_ONS], []),
    1: ([PhaseColumn.GREENS], [PhaseColumn.REDS]),
    8: ([PhaseColumn.YELLOWS], [PhaseColumn.GREENS]),
    10: ([PhaseColumn.REDS], [PhaseColumn.YELLOWS, PhaseColumn.GREENS]),
    12: ([], [PhaseColumn.PHASE_ONS]),
    21: ([PhaseColumn.WALKS], []),
    22: ([PhaseColumn.PEDESTRIAN_CLEARS], [PhaseColumn.WALKS]),
    23: ([], [PhaseColumn.PEDESTRIAN_CLEARS]),
}
COMPARED_CODES = (0, 1, 4, 5, 6, 7, 8, 9, 10, 11, 12, 21, 22, 23)
MAX_ERROR_S = 1.0


class ReplayedController:
    """Follows events, which are (time_s, code, phase). Phases 1 to 4 are ring 1."""

    def __init__(self, events):
        self._events, self._index = events, 0
        self._bits = dict.fromkeys(PhaseColumn, 0)
        self._ring_statuses = {1: 0, 2: 0}

    def answer_datagram(self, data, time_s):
        while self._index < len(self._events) and self._events[self._index][0] <= time_s:
            _, code, phase = self._events[self._index]
            self._index += 1
            for column in EFFECTS.get(code, ((), ()))[0]:
                self._bits[column] |= 1 << phase - 1
            for column in EFFECTS.get(code, ((), ()))[1]:
                self._bits[column] &= ~(1 << phase - 1)
            if code in (1, 4, 5, 6):
                reason = 0 if code == 1 else Termination[EventCode(code).name]
                self._ring_statuses[1 + (phase > 4)] = int(reason)
        request = snmp.parse_message(data)
        values = {key: self._get_value(key) for key in request.decode_bindings()}
        bindings = snmp.encode_bindings(values)
        return snmp.encode_message(
            request._replace(pdu_type=snmp.GET_RESPONSE, encoded_bindings=bindings)
        )

    def _get_value(self, key):
        if key[:-1] == PHASE_RING_COLUMN:
            return 1 + (key[-1] > 4)
        return self._bits[key[-2]] if key[-2] in self._bits else self._ring_statuses[key[-1]]


def poll_controller(events, round_trip_s, loss):
    """Return the adapter's events. Each direction takes up to round_trip_s, and loses loss."""
    controller, noise, logged = ReplayedController(events), random.Random(1), []
    client, now_s = SnmpClient("public", 0), events[0][0]
    client.addresses = ["cabinet"]
    poller = PhasePoller(1, client, ControllerLease(now_s), RedIntervals(), logged.append)
    while now_s < events[-1][0] + 1:
        due_s = poller.send_poll(POLL_INTERVAL_S, True, now_s, now_s)
        while client.datagrams:
            data, delays_s = (
                client.datagrams.pop()[0],
                [noise.uniform(0, round_trip_s) for _ in "ab"],
            )
            if min(noise.random(), noise.random()) >= loss:
                response = controller.answer_datagram(data, now_s + delays_s[0])
                now_s += sum(delays_s)
                client.receive_datagram(response, "cabinet", now_s)
                due_s = poller.send_poll(POLL_INTERVAL_S, True, now_s, now_s)
        now_s = max(now_s, due_s) + noise.uniform(0, 0.002)
    return [(round(time_s, 1), int(code), phase) for time_s, code, phase in logged]


def compare_events(events, logged):
    times_s, errors_s, missing = defaultdict(list), [], defaultdict(int)
    for time_s, *key in logged:
        times_s[tuple(key)].append(time_s)
    for time_s, *key in events:
        index = bisect.bisect(candidates := times_s[tuple(key)], time_s - MAX_ERROR_S)
        if index < len(candidates) and candidates[index] < time_s + MAX_ERROR_S:
            errors_s.append(abs(candidates.pop(index) - time_s))
        else:
            missing[key[0]] += 1
    extra_codes = sorted(code for (code, _), items in times_s.items() for _ in items)
    print(
        f"  {len(errors_s)} of {len(events)} events; error: mean {np.mean(errors_s):.3f} s, "
        f"largest {max(errors_s):.1f} s; missing by code {dict(missing)}; extra codes {extra_codes}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--output", type=Path, help="a CSV file, from the last setting")
    arguments = parser.parse_args()
    table = pyarrow.parquet.read_table(arguments.path).sort_by("TimeStamp")
    times_s = (
        table["TimeStamp"].cast(pa.timestamp("us")).cast(pa.int64()).to_numpy() / 1e6
    ).tolist()
    rows = list(
        zip(times_s, table["EventId"].to_pylist(), table["Parameter"].to_pylist(), strict=True)
    )
    events = sorted(row for row in rows if row[1] in COMPARED_CODES and row[2] <= 8)
    for round_trip_s, loss in ((0.002, 0), (0.04, 0.02)):
        print(f"Mean round trip {1000 * round_trip_s:g} ms, {loss:.0%} loss each way:")
        compare_events(events, logged := poll_controller(events, round_trip_s, loss))
    if arguments.output:
        times_s, codes, parameters = zip(
            *logged, *(row for row in rows if row[1] not in COMPARED_CODES), strict=True
        )
        times = pa.array([round(1000 * time_s) for time_s in times_s], pa.timestamp("ms"))
        devices = [table["DeviceId"][0].as_py()] * len(codes)
        columns = {
            "TimeStamp": times,
            "DeviceId": devices,
            "EventId": codes,
            "Parameter": parameters,
        }
        pyarrow.csv.write_csv(pa.table(columns), arguments.output)


if __name__ == "__main__":
    main()
