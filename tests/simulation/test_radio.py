import numba
import numpy as np
import pytest

from polefuse.constants import MILLISECOND_NS, SECOND_NS
from polefuse.errors import InputError
from polefuse.simulation.radio.channel import ChannelState
from polefuse.simulation.radio.datagrams import LOST_NS, pack_datagrams
from polefuse.simulation.radio.delay_trace import load_delay_trace
from polefuse.simulation.radio.link import SectorRadio
from polefuse.simulation.radio.slots import SLOT_NS, UPLINK, draw_delay_ns, find_slot
from polefuse.simulation.scenario import WARM_UP_NS
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.grid import build_sector_layout

START_NS = 1_800_000_000 * SECOND_NS
PERFECT_RADIO = {"loss": 0, "jitter_ms": 0, "spike_fraction": 0}


def create_radio(document, start_ns=START_NS):
    scenario = parse_scenario(document)
    return SectorRadio(scenario, build_sector_layout(scenario, 0), start_ns)


@numba.njit
def draw_delays_ns(channels, offset_ns):
    slot = find_slot(channels, offset_ns)
    return [draw_delay_ns(channels, slot, UPLINK, row) for row in range(20)]


def sample_channels(document, slot_count):
    """Return the uplink's loss flags and delays in milliseconds, both indexed [slot, pole]."""
    state = ChannelState(parse_scenario(document), 0, np.arange(20))
    losses, delays_ns = [], []
    for slot in range(slot_count):
        losses.append(state.get_loss_flags(slot * SLOT_NS, UPLINK))
        delays_ns.append(draw_delays_ns(state.advance_to(slot * SLOT_NS), slot * SLOT_NS))
    return np.array(losses), np.array(delays_ns) / MILLISECOND_NS


def compute_mean_run_length(flags):
    return flags.sum() / (flags[1:] & ~flags[:-1]).sum()


def test_default_channel_has_the_specified_statistics():
    losses, delays_ms = sample_channels({}, 30_000)
    assert losses.mean() == pytest.approx(0.10, abs=0.005)
    assert compute_mean_run_length(losses) == pytest.approx(3, abs=0.1)
    in_spike = delays_ms > 25
    assert delays_ms.min() >= 20
    assert delays_ms[~in_spike].mean() == pytest.approx(22.5, abs=0.1)
    assert 60 <= delays_ms[in_spike].min() < delays_ms.max() <= 105
    assert in_spike.mean() == pytest.approx(0.05, abs=0.015)
    assert in_spike.all(axis=1).mean() == pytest.approx(0.025, abs=0.015)
    assert compute_mean_run_length(in_spike) == pytest.approx(20, abs=5)


@pytest.mark.parametrize("loss", [0, 0.9, 1])
def test_extreme_loss_has_the_specified_mean(loss):
    losses, _ = sample_channels({"radio": {"loss": loss}}, 1_000)
    assert losses.mean() == pytest.approx(loss, abs=0.01)


def test_channel_is_independent_of_start_time_and_earlier_traffic():
    other_start_ns = START_NS + 12_345 * MILLISECOND_NS
    idle_radio, busy_radio = create_radio({}), create_radio({}, other_start_ns)
    for index in range(500):
        busy_radio.send_uplink(other_start_ns + index * MILLISECOND_NS, index % 100, 0, 1_000)

    def measure_delays(radio, now_ns):
        times_ns = [radio.send_uplink(now_ns, pole, 0, 100) for pole in range(100)]
        return [time_ns and time_ns - now_ns for time_ns in times_ns]

    expected = measure_delays(idle_radio, START_NS + SECOND_NS)
    assert measure_delays(busy_radio, other_start_ns + SECOND_NS) == expected


def test_queue_holds_exactly_one_frame_budget():
    radio = create_radio({"radio": PERFECT_RADIO})
    times_ns = [radio.send_uplink(START_NS, index % 100, 0, 972) for index in range(251)]
    assert times_ns[0] == START_NS + 20_400_000
    assert times_ns[249] == START_NS + 120 * MILLISECOND_NS
    assert times_ns[250] is None


def test_downlink_requires_an_uplink_to_that_server_within_30_seconds():
    radio = create_radio({"radio": PERFECT_RADIO})
    assert radio.send_downlink(START_NS, 7, 0) is None
    radio.send_uplink(START_NS, 7, 0, 50)
    assert radio.send_downlink(START_NS, 7, 1) is None
    assert radio.send_downlink(START_NS + 30 * SECOND_NS, 7, 0) is not None
    assert radio.send_downlink(START_NS + 30 * SECOND_NS + 1, 7, 0) is None


@pytest.mark.parametrize(
    "event", [{"kind": "set_radio", "loss": 1}, {"kind": "cut_poles", "fraction": 1}]
)
def test_event_applies_only_during_its_interval(event):
    radio = create_radio({"radio": PERFECT_RADIO, "events": [{"at_s": 1, "duration_s": 1} | event]})
    times_ns = [START_NS + WARM_UP_NS + ms * MILLISECOND_NS for ms in (999, 1_000, 1_999, 2_000)]
    is_lost = [radio.send_uplink(now_ns, 0, 0, 50) is None for now_ns in times_ns]
    assert is_lost == [False, True, True, False]


@pytest.mark.parametrize("separator", [" ", ",", "\t"])
def test_delay_trace_replaces_the_modelled_delay(tmp_path, separator):
    path = tmp_path / "trace.txt"
    text = "pub_time(ms) sub_time(ms) delay(ms)\n1000 1020 20\n1050 1550 500\n1100 1130 30\n"
    path.write_text(text.replace(" ", separator))
    _, delays_ms = sample_channels({"radio": {"delay_trace": str(path)}}, 100)
    assert set(delays_ms.ravel()) == {10, 490, 20}


def test_delay_trace_may_have_unnamed_columns_but_no_split_decimals(tmp_path):
    path = tmp_path / "trace.txt"
    path.write_text("pub_time(ms) delay(ms) rsrp(db)\n1000 30 -80 10.5 2\n1050 32 -80 10.5 2\n")
    assert load_delay_trace(str(path)).one_way_ms.tolist() == [15, 17]
    path = tmp_path / "trace.csv"
    path.write_text("time_ms,round_trip_ms\n0,5,20\n50,5,30\n")
    with pytest.raises(InputError, match="has 3 cells"):
        load_delay_trace(str(path))


def test_invalid_delay_trace_names_the_line(tmp_path):
    path = tmp_path / "trace.csv"
    path.write_text("time_ms,round_trip_ms\n0,20\n50,-1\n")
    with pytest.raises(InputError, match="line 3"):
        load_delay_trace(str(path))


def test_datagram_that_is_relayed_late_gets_the_channel_of_its_send_time():
    punctual_radio, late_radio = create_radio({}), create_radio({})
    for sent_ns in range(START_NS, START_NS + SECOND_NS, 7 * MILLISECOND_NS):
        late_radio.send_downlink(sent_ns + 250 * MILLISECOND_NS, 0, 0)
        expected_ns = punctual_radio.send_uplink(sent_ns, 3, 0, 100)
        assert late_radio.send_uplink(sent_ns, 3, 0, 100) == expected_ns


def test_a_table_across_the_start_of_warm_up_gets_the_times_of_single_datagrams():
    times_ns = range(START_NS - 150 * MILLISECOND_NS, START_NS + 150 * MILLISECOND_NS, 300_000)
    sent = [(index % 100, 1, time_ns, 0, bytes(900)) for index, time_ns in enumerate(times_ns)]
    radio, table = create_radio({}), pack_datagrams(sent).table
    expected = [radio.send_uplink(time_ns, row, 1, 900) or LOST_NS for row, _, time_ns, *_ in sent]
    create_radio({}).send_table(UPLINK, table)
    assert table["delivered_ns"].tolist() == expected
    assert 0 < expected.count(LOST_NS) < len(expected) / 2
