import pytest

from polefuse.constants import FRAME_PERIOD_NS, MILLISECOND_NS, SECOND_NS
from polefuse.replication.load.work_meter import WorkMeter
from polefuse.replication.load.worker_load import LoadLevel, WorkerLoad

COMMIT_NS = 25 * MILLISECOND_NS  # A late decision of an idle worker is due to its disk instead.


class LoadDriver:
    def __init__(self, utilization=0.3):
        self.load, self.now_ns = WorkerLoad(), 0
        self.run_frames([utilization] * 50)

    def run_frame(self, utilization, latencies_ms=(90,), is_own=True):
        self.now_ns += FRAME_PERIOD_NS
        for latency_ms in latencies_ms:
            age_ns = latency_ms * MILLISECOND_NS
            if is_own:
                close_ns = age_ns - COMMIT_NS * (1 if self.load.is_busy else 10)
                self.load.record_proposal(
                    close_ns <= self.load.latest_fusion_offset_ns, close_ns, 0
                )
            self.load.record_decision(self.now_ns, age_ns, self.now_ns if is_own else None)
        self.load.record_work(self.now_ns - round(utilization * FRAME_PERIOD_NS), self.now_ns)
        return self.load.level

    def run_frames(self, utilizations):
        return [self.run_frame(utilization) for utilization in utilizations]


def test_pause_sheds_neither_accuracy_nor_frames():
    driver = LoadDriver(0.5)
    driver.now_ns += 5 * SECOND_NS
    driver.load.record_timer(driver.now_ns - 5 * SECOND_NS, driver.now_ns)
    levels = [driver.run_frame(0.8, [5090]), *driver.run_frames([0.5] * 5)]
    assert max(levels) < LoadLevel.ECONOMY


def test_backlog_after_a_pause_sheds_no_later_frame():
    driver = LoadDriver(0.75)
    driver.now_ns += 2 * SECOND_NS
    driver.load.record_timer(driver.now_ns - 2 * SECOND_NS, driver.now_ns)
    levels = [driver.run_frame(1.0, [700, 600, 500, 400]) for _ in range(4)]
    assert LoadLevel.OVERLOADED not in [*levels, *driver.run_frames([0.75] * 20)]


@pytest.mark.parametrize(
    ("utilizations", "expected_level"),
    [
        ([0.58] * 200, LoadLevel.NORMAL),
        ([0.68] * 200, LoadLevel.BUSY),
        ([0.4] * 100 + [0.85] * 3, LoadLevel.BUSY),
        ([0.55] * 100 + [0.8] * 4, LoadLevel.ECONOMY),
        ([0.75] * 100 + [0.6] * 200, LoadLevel.ECONOMY),
        ([0.75] * 100 + ([0.3] * 15 + [0.5] * 5) * 3, LoadLevel.NORMAL),
        ([0.95] * 2 + [0.3] * 19, LoadLevel.SATURATED),
        ([0.95] * 2 + [0.3] * 25, LoadLevel.NORMAL),
    ],
)
def test_level_follows_the_utilization(utilizations, expected_level):
    assert LoadDriver().run_frames(utilizations)[-1] == expected_level


def test_reads_are_shed_before_copying_and_copying_before_accuracy():
    loads = [LoadDriver(utilization).load for utilization in (0.2, 0.6, 0.72)]
    assert [load.read_share for load in loads] == pytest.approx([0.4, 0.05, 0.05], abs=0.001)
    assert [load.copy_share for load in loads] == pytest.approx([0.5, 0.1, 0], abs=0.001)
    assert [load.level >= LoadLevel.ECONOMY for load in loads] == [False, False, True]


@pytest.mark.parametrize(("lag_ms", "expected_utilization"), [(3, 0.1), (34, 0.7)])
def test_time_that_is_taken_from_a_worker_counts_once(lag_ms, expected_utilization):
    load = WorkerLoad()
    for now_ns in range(SECOND_NS, 9 * SECOND_NS, FRAME_PERIOD_NS):
        for _ in range(4):
            load.record_timer(now_ns - lag_ms * MILLISECOND_NS, now_ns)
        load.record_work(now_ns, now_ns + 10 * MILLISECOND_NS)
    assert load.utilization == pytest.approx(expected_utilization, abs=0.01)


@pytest.mark.parametrize(
    ("utilization", "latencies_ms", "is_own"),
    [(1.0, [140], True), (1.0, [60, 245, 245], True), (0.4, [300], True), (1.0, [900], False)],
    ids=["punctual", "takeovers", "slow disk", "catching up"],
)
def test_no_frame_is_skipped_without_a_backlog(utilization, latencies_ms, is_own):
    driver = LoadDriver()
    driver.now_ns += 0 if is_own else SECOND_NS  # a pause
    levels = [driver.run_frame(utilization, latencies_ms, is_own) for _ in range(100)]
    assert LoadLevel.OVERLOADED not in levels


def test_saturated_worker_with_a_steady_latency_under_the_deadline_skips_no_frame():
    driver = LoadDriver()
    levels = [driver.run_frame(1.0, [min(latency_ms, 220)]) for latency_ms in range(150, 320)]
    assert LoadLevel.OVERLOADED not in levels


def test_busy_worker_with_distant_peers_and_jitter_skips_no_frame():
    driver = LoadDriver(0.8)
    levels = [driver.run_frame(0.8, [latency_ms]) for latency_ms in [150, 185] * 50]
    assert LoadLevel.OVERLOADED not in levels


@pytest.mark.parametrize("repeat_count", [1, 3])
def test_busy_worker_skips_frames_in_advance_only_while_an_overload_lasts(repeat_count):
    driver = LoadDriver()
    latencies_ms = [160] * 10 + [260, 280, 270] * repeat_count + [160] * 100
    levels = [driver.run_frame(0.92, [latency_ms]) for latency_ms in latencies_ms]
    assert (LoadLevel.OVERLOADED in levels) == (repeat_count > 1)
    assert LoadLevel.OVERLOADED not in levels[-15:]


def test_one_slow_commit_does_not_advance_the_latest_fusion():
    driver = LoadDriver(0.8)
    offset_ns = driver.load.latest_fusion_offset_ns
    driver.load.record_decision(driver.now_ns, 200 * MILLISECOND_NS, driver.now_ns - SECOND_NS)
    assert driver.load.latest_fusion_offset_ns == offset_ns


@pytest.mark.parametrize(
    ("utilization", "expected_level"), [(0.4, LoadLevel.NORMAL), (0.55, LoadLevel.ECONOMY)]
)
def test_first_takeover_selects_cheaper_plans_if_the_failover_needs_them(
    utilization, expected_level
):
    driver = LoadDriver(utilization)
    driver.load.record_takeover(driver.now_ns)
    assert driver.load.level == expected_level


@pytest.mark.parametrize(
    ("gap_ms", "runnable_share", "is_pause"),
    [(150, 0, False), (600, 0.1, True), (600, 0.9, False), (1500, 1, True)],
)
def test_gap_is_a_pause_unless_the_worker_was_runnable(gap_ms, runnable_share, is_pause):
    load = WorkerLoad(lambda now_ns: round(runnable_share * now_ns))
    start_ns, stop_ns = 1000 * MILLISECOND_NS, (1000 + gap_ms) * MILLISECOND_NS
    load.record_work(start_ns, start_ns)
    load.record_work(start_ns, stop_ns)
    assert (load.meter.find_pause_ns(stop_ns) == (start_ns, stop_ns)) == is_pause


@pytest.mark.parametrize(("cpu_share", "lacks_cpu"), [(0.35, True), (0.85, False)])
def test_worker_lacks_cpu_only_if_its_busy_time_is_not_its_own(cpu_share, lacks_cpu):
    driver = LoadDriver()
    driver.load = WorkerLoad(read_cpu_ns=lambda: round(cpu_share * driver.now_ns))
    driver.run_frames([0.95] * 4)
    assert driver.load.lacks_cpu == lacks_cpu


@pytest.mark.parametrize(("gap_ms", "timeout_ms"), [(10, 50), (100, 200), (500, 400)])
def test_peer_has_failed_after_twice_its_usual_silence(gap_ms, timeout_ms):
    load, gap_ns = WorkerLoad(), gap_ms * MILLISECOND_NS
    for index in range(5):
        load.record_message(1, index * gap_ns)
    assert load.find_failure_ns(1) == 4 * gap_ns + timeout_ms * MILLISECOND_NS


@pytest.mark.parametrize(("has_long_pauses", "expected_yield_count"), [(False, 4), (True, 2)])
def test_fusion_on_a_saturated_worker_does_not_yield_shortly_before_its_end(
    has_long_pauses, expected_yield_count
):
    cpu_times_ns = []
    meter = WorkMeter(lambda _: 0, lambda: sum(cpu_times_ns))

    def run_fusion():
        for _ in range(4):
            cpu_times_ns.append(10 * MILLISECOND_NS)
            yield

    for now_ns in range(FRAME_PERIOD_NS, 5 * FRAME_PERIOD_NS, FRAME_PERIOD_NS):
        meter.has_long_pauses = has_long_pauses
        meter.record_work(now_ns, now_ns)
        meter.finish_interval(now_ns)
        yield_count = len([*meter.run_proposal(now_ns, run_fusion())])
    assert yield_count == expected_yield_count


def test_one_long_fusion_does_not_become_the_estimate_while_no_frame_is_fused():
    cpu_times_ns = [0]
    meter = WorkMeter(lambda _: 0, lambda: cpu_times_ns[0])

    def fuse_frame(duration_ms):
        yield
        cpu_times_ns[0] += duration_ms * MILLISECOND_NS

    for index, duration_ms in enumerate([60, 60, 60, 60, 200]):
        [*meter.run_proposal(index * SECOND_NS, fuse_frame(duration_ms))]
    for index in range(10):
        meter.finish_interval(10 * SECOND_NS + index * FRAME_PERIOD_NS)
        assert meter.fusion_ns <= 60 * MILLISECOND_NS
