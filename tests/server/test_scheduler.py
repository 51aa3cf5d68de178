import asyncio
import socket
import time

import uvloop

from polefuse.constants import MILLISECOND_NS
from polefuse.replication.limits import NEVER_NS
from polefuse.server.runtime.scheduler import Scheduler


class RecordingReplica:
    def __init__(self, worker, name, rank):
        self.worker, self.name, self.rank = worker, name, rank
        self.deadline_ns = NEVER_NS

    def get_timer_rank(self, now_ns):
        return self.rank

    def handle_timer(self):
        self.worker.events.append(self.name if time.monotonic_ns() >= self.deadline_ns else "early")
        self.worker.scheduler.unapplied[self] = None
        self.deadline_ns = NEVER_NS

    def apply_effects(self):
        self.worker.events.append(f"{self.name} effects")


class RecordingWorker:
    def __init__(self):
        self.events, self.check_count = [], 0
        self.owner = RecordingReplica(self, "owner", rank=1)
        self.standby = RecordingReplica(self, "standby", rank=0)
        self.scheduler = Scheduler(
            {0: self.owner, 1: self.standby}, lambda: NEVER_NS, self.count_check
        )

    def count_check(self):
        self.check_count += 1


def record_events(prepare_inputs, is_finished):
    async def run_worker():
        worker = RecordingWorker()
        await asyncio.sleep(0.01)
        prepare_inputs(worker)
        worker.scheduler.finish_inputs()
        async with asyncio.timeout(30):
            while not is_finished(worker):
                await asyncio.sleep(0.005)
        return worker.events

    return uvloop.run(run_worker())


def test_standby_finishes_before_an_owner_with_an_earlier_deadline():
    def set_deadlines(worker):
        worker.owner.deadline_ns, worker.standby.deadline_ns = 1, 2

    events = record_events(set_deadlines, lambda worker: len(worker.events) >= 4)
    assert events == ["standby", "standby effects", "owner", "owner effects"]


def test_fusions_run_by_rank_whatever_their_deadlines():
    def set_deadlines(worker):
        worker.owner.deadline_ns, worker.standby.deadline_ns = 20 * MILLISECOND_NS, 1
        worker.standby.rank = 2

    assert record_events(set_deadlines, lambda worker: worker.events)[0] == "owner"


def test_timer_follows_a_deadline_that_moves_later():
    def move_deadline(worker):
        worker.owner.deadline_ns = time.monotonic_ns() + 5 * MILLISECOND_NS
        worker.scheduler.finish_inputs()
        worker.owner.deadline_ns += 30 * MILLISECOND_NS

    assert record_events(move_deadline, lambda worker: worker.events) == ["owner", "owner effects"]


def test_readable_socket_precedes_a_deadline_that_has_passed():
    sender, receiver = socket.socketpair()

    def send_message(worker):
        loop = asyncio.get_running_loop()
        loop.add_reader(receiver, lambda: worker.events.append(receiver.recv(9)))
        sender.send(b"commit")
        worker.standby.deadline_ns = 1

    with sender, receiver:
        events = record_events(send_message, lambda worker: len(worker.events) >= 3)
    assert events[:2] == [b"commit", "standby"]


def test_checks_run_without_any_deadline():
    assert record_events(lambda worker: None, lambda worker: worker.check_count >= 3) == []


def test_started_fusion_continues_while_short_timers_are_always_due():
    def handle_slowly():
        time.sleep(0.002)

    def set_deadlines(worker):
        worker.owner.deadline_ns = worker.standby.deadline_ns = 1
        worker.standby.handle_timer = handle_slowly

    assert record_events(set_deadlines, lambda worker: worker.events)[0] == "owner"
