import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.errors import InputError
from polefuse.simulation.replay.files import load_recording
from polefuse.simulation.scenario_file import load_scenario, parse_scenario
from tests.support.simulation.recordings import edit_rows, write_recording


@pytest.fixture
def directory(tmp_path):
    return write_recording(tmp_path / "recording", duration_s=4)


def list_images(directory):
    images = load_recording(directory).images
    return [
        (pole, *item[:2], item.detections.tobytes()) for pole in images for item in images[pole]
    ]


def test_spreadsheet_csv_and_parquet_give_the_same_images(directory):
    path = directory / "detections.csv"
    path.write_text(path.read_text() + "4.5,3,,,,,,\n")
    expected, table = list_images(directory), arrow_csv.read_csv(path)
    assert (3, "camera", 4_500_000_000, b"") in expected
    header, *lines = path.read_text().upper().replace(",", ";").replace(".", ",").splitlines()
    path.write_text("\r\n".join(["Main Street", "", header, *lines[::-1], ";;;"]), "utf-8-sig")
    assert list_images(directory) == expected
    path.unlink()
    pq.write_table(table, path.with_suffix(".parquet"))
    assert list_images(directory) == expected


@pytest.mark.parametrize(
    ("name", "cells", "message"),
    [
        ("detections", {"score": 87}, "line 2: score = '87'"),
        ("detections", {"pole": 7}, "poles.csv does not list this pole"),
        ("detections", {"class": "2"}, "class = '2': no row has a known class"),
        ("detections", {"class": ""}, "class = ''"),
        ("detections", {"y_m": ""}, "y_m = ''"),
        ("detections", {"time_s": 1.8e9}, "time_s = '1800000000.0'"),
        ("detections", {"heading_rad": 270}, "heading_rad = '270'"),
        ("poles", {"pole": 3}, "line 3: pole = '3': an earlier line"),
        ("poles", {"intersection": 17}, "numbered from 0"),
        ("poles", {"x_m": 551000}, "x_m = '551000'"),
        ("truth", {"intersection": 1}, "intersection = '1'"),
        ("area", {"x_m": 3}, "encloses less than"),
    ],
)
def test_invalid_cell_is_named(directory, name, cells, message):
    edit_rows(directory / f"{name}.csv", lambda _: cells)
    with pytest.raises(InputError, match=rf"{name}\.csv.*{message}"):
        load_recording(directory)


@pytest.mark.parametrize("name", ["poles.csv", "detections.csv", "truth.csv", "area.csv"])
def test_damaged_file_is_read_or_reported_in_one_line(directory, name):
    original = b"".join((directory / name).read_bytes().splitlines(True)[:5])

    @settings(derandomize=True, deadline=None, max_examples=40)
    @given(index=st.integers(0, len(original)), text=st.text(',;.-e09\n"a', max_size=3))
    def check_damage(index, text):
        (directory / name).write_bytes(original[:index] + text.encode() + original[index + 2 :])
        try:
            assert load_recording(directory).intersection_count >= 1
        except InputError as error:
            assert ".csv" in str(error) and "\n" not in str(error)

    check_damage()


def test_scenario_takes_its_site_duration_and_bundle_from_the_recording(directory):
    path = directory.with_name("scenario.toml")
    path.write_text('[sensors]\nrecording = "recording"\n')
    scenario = load_scenario(path)
    assert scenario == load_scenario(None, [f"sensors.recording={directory}"])
    assert (scenario.duration_s, scenario.site.intersections) == (1.1, 1)
    assert scenario.model.bundle == "detections"
    assert load_scenario(path, ["duration_s=0.5"]).duration_s == 0.5
    with pytest.raises(InputError, match=r"sensors\.noise_scale: has no effect"):
        load_scenario(path, ["sensors.noise_scale=2"])
    with pytest.raises(InputError, match=r"sensors\.recording: .*absent"):
        parse_scenario({"sensors": {"recording": str(directory / "absent")}})
