"""The Prometheus metrics of `polefuse ntcip`."""

from collections.abc import Callable, Iterator, Sequence
from typing import Final

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from polefuse.adapters.ntcip import ControllerDriver
from polefuse.adapters.priority.schedule import ScheduleAdherence
from polefuse.adapters.signal_log.files import SignalLog

_CONTROLLER_GAUGES: Final[dict[str, tuple[str, Callable[[ControllerDriver], float]]]] = {
    "writing": (
        "Whether the controller accepts writes from this process.",
        lambda driver: driver.is_writing,
    ),
    "fail_safe": (
        "Whether all detectors call, because no recent result has observed a zone.",
        lambda driver: driver.is_fail_safe,
    ),
    "zones": ("The detector zones in use.", lambda driver: len(driver.session.bank.zones)),
    "unobserved_zones": (
        "The zones that call because no recent result has observed them.",
        lambda driver: len(driver.list_fail_safe_zones()),
    ),
    "refused_groups": (
        "The detector groups whose calls the controller does not accept.",
        lambda driver: len(driver.session.refused_groups),
    ),
    "priority_requests": (
        "The priority requests that this process has at the controller.",
        lambda driver: driver.session.request_count,
    ),
    "refusals": (
        "How many kinds of status polls and priority requests the controller now refuses.",
        lambda driver: len(driver.session.list_refusals()),
    ),
}


class FleetCollector(Collector):
    """get_time_s returns the Unix time by the site's clock."""

    def __init__(
        self,
        drivers: Sequence[ControllerDriver],
        get_time_s: Callable[[], float],
        adherence: ScheduleAdherence | None,
        log: SignalLog | None,
    ) -> None:
        self._drivers, self._get_time_s = drivers, get_time_s
        self._adherence, self._log = adherence, log

    def collect(self) -> Iterator[Metric]:
        labels = ["intersection", "controller", "groups"]
        for name, (description, get_value) in _CONTROLLER_GAUGES.items():
            family = GaugeMetricFamily(f"polefuse_controller_{name}", description, labels=labels)
            for driver in self._drivers:
                settings = driver.settings
                groups = ",".join(group for *_, group in settings.keys)
                values = [str(settings.intersection), settings.address, groups]
                family.add_metric(values, get_value(driver))
            yield family
        family = GaugeMetricFamily(
            "polefuse_queue_length_meters",
            "The queue of a lane, if it is known.",
            labels=["intersection", "leg", "lane"],
        )
        for driver in self._drivers:
            for queue in driver.session.measure_queues(self._get_time_s()):
                if queue.length_m is not None:
                    values = [str(driver.settings.intersection), queue.leg, queue.lane]
                    family.add_metric(values, queue.length_m)
        yield family
        if self._adherence:
            family = GaugeMetricFamily(
                "polefuse_transit_vehicles",
                "The vehicles of the GTFS-realtime feeds with a recent position, or also a delay.",
                labels=["known"],
            )
            counts = self._adherence.count_vehicles(self._get_time_s())
            for known, count in zip(("position", "delay"), counts, strict=True):
                family.add_metric([known], count)
            yield family
            yield GaugeMetricFamily(
                "polefuse_transit_unreadable_feeds",
                "The GTFS-realtime feeds whose last read failed.",
                self._adherence.unreadable_count,
            )
        if self._log:
            yield CounterMetricFamily(
                "polefuse_signal_log_dropped_records",
                "The records that were lost while the disk did not accept the log.",
                self._log.dropped_count,
            )
