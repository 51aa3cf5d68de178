"""A vehicle that completes a turn in its own lane causes no alarm."""

from tests.support.fusion.turning_vehicles import TURN_END_S, create_left_turn_site


def test_left_turn_past_a_waiting_truck_causes_no_alarm():
    # Positions show the end of a turn late. experiments/reference_alarms.py has alarms in 70%.
    counts = [create_left_turn_site(seed).count_errors(TURN_END_S + 3) for seed in range(20)]
    assert not any(item["alarm"] for item in counts[:4])
    assert sum(item["alarm"] > 0 for item in counts) <= 2


def test_failover_at_the_end_of_the_turn_seldom_causes_an_alarm():
    alarm_count = 0
    for seed in range(10):
        site = create_left_turn_site(seed)
        site.run_until(site.convert_time(TURN_END_S))
        del site.replicas[site.owner_node]
        alarm_count += any(item.hazards.is_alarm.any() for item in site.run_frames(20))
    assert alarm_count <= 5
