"""Buses that get no priority, without a warning."""

import math

from polefuse.adapters.priority.schedule import ScheduleAdherence, parse_feed
from tests.support.adapters.transit import add_position, add_trip_update, build_feed
from tests.support.adapters.virtual_signal import START_S, VirtualSignal, drive_north
from tests.support.known_issues import check_precondition, mark_known_issue
from tests.support.maps import CENTRE, build_south_approach


@mark_known_issue("the adapter never reads the status of a request")
def test_request_closed_by_the_controller_is_reported():
    signal = VirtualSignal(build_south_approach(priority_strategy=4), drive_north("bus", 3))
    session = signal.start_adapter()
    signal.run_until(5)
    check_precondition(signal.list_open_strategies() == [4], "the controller has the request")
    while signal.time_s < 15:
        for row in signal.controller.priority.rows:
            row.is_open = False
        signal.run_until(signal.time_s + 0.1)
    assert session.list_refusals()


@mark_known_issue("the trips of all feeds share one index")
def test_agencies_with_equal_trip_ids_keep_their_own_delays():
    feeds = []
    for y_m, delay_s in ((-150, 100), (-5000, 0)):
        add_position(feed := build_feed(START_S), "1", 0, y_m)
        add_trip_update(feed, "1", delay=delay_s)
        feeds.append(parse_feed(feed.SerializeToString()))
    (adherence := ScheduleAdherence()).set_feeds(feeds)
    position = CENTRE.latitude, CENTRE.longitude
    assert adherence.find_lateness_s(*position, math.pi / 2, START_S + 20) == 100
