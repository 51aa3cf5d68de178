import csv
import gzip
import math

import pytest

from polefuse.cli.convert_sumo import run_command
from polefuse.errors import InputError
from polefuse.simulation.scenario_file import load_scenario
from polefuse.simulation.world.sector_world import SectorWorld

pytest.importorskip("sumolib")

NETWORK = """<net version="1.20">
<junction id="a" type="traffic_light" x="95" y="200" incLanes="" intLanes="" shape=""/>
<junction id="b" type="traffic_light" x="105" y="200" incLanes="" intLanes="" shape=""/>
<junction id="c" type="priority" x="500" y="200" incLanes="" intLanes="" shape=""/>
<junction id="d" type="traffic_light" x="900" y="200" incLanes="" intLanes="" shape=""/>
</net>"""
TYPES = """<routes><vType id="coach" vClass="bus"/><vType id="train" vClass="rail"/>
<vTypeDistribution id="mix"><vType id="taxi" vClass="bus" length="4" width="1.7"/>
</vTypeDistribution></routes>"""
FCD = """<fcd-export><timestep time="900.00">
<vehicle id="north" x="100" y="210" angle="0" type="coach"/>
<vehicle id="east, 2" x="910" y="200" angle="90" type="taxi@east"/>
<vehicle id="distant" x="500" y="200" angle="0" type="DEFAULT_VEHTYPE"/>
<vehicle id="metro" x="100" y="200" angle="0" type="train"/>
<person id="rider" x="101" y="208" angle="0" vehicle="north"/>
<person id="unmarked rider" x="100" y="210" angle="0"/>
<person id="north" x="90" y="195" angle="180" vehicle=""/>
</timestep></fcd-export>"""


def convert_documents(directory, network=NETWORK, fcd=FCD):
    (directory / "net.xml").write_text(network)
    (directory / "types.xml").write_text(TYPES)
    (directory / "fcd.gz").write_bytes(gzip.compress(fcd.encode()))
    output_directory = directory / "output"
    run_command(
        directory / "net.xml", directory / "fcd.gz", output_directory, [directory / "types.xml"]
    )
    return output_directory


def test_positions_angles_and_classes_are_converted(tmp_path):
    output_directory = convert_documents(tmp_path)
    rows = list(csv.reader((output_directory / "trajectories.csv").read_text().splitlines()))[1:]
    assert [row[:4] for row in rows] == [
        ["0", "0", "vehicle:north", "bus"],
        ["0", "1", "vehicle:east, 2", "car"],
        ["0", "0", "person:north", "pedestrian"],
    ]
    assert [list(map(float, row[4:])) for row in rows] == [
        pytest.approx([0, 4, math.pi / 2, 12, 2.5], abs=1e-3),
        pytest.approx([8, 0, 0, 4, 1.7], abs=1e-3),
        pytest.approx([-10, -5, -math.pi / 2, 0.215, 0.478], abs=1e-3),
    ]
    frame = SectorWorld(load_scenario(output_directory / "scenario.toml"), 0).advance_frame()
    assert frame.truth_objects["intersection"].tolist() == [0, 0, 1]


def test_existing_output_is_not_overwritten(tmp_path):
    convert_documents(tmp_path)
    with pytest.raises(InputError, match="already exists"):
        convert_documents(tmp_path)


@pytest.mark.parametrize(
    ("documents", "message"),
    [
        ({"fcd": FCD[:-30]}, "fcd.gz"),
        ({"fcd": FCD.replace("coach", "lorry")}, "'lorry' is not defined.*--types"),
        ({"fcd": FCD.replace('x="910"', "")}, "vehicle 'east, 2': x = ''"),
        ({"fcd": FCD.replace('time="900.00"', "")}, "no valid time"),
        ({"fcd": "<fcd-export/>"}, "no vehicle or person"),
        ({"network": FCD}, "no junction"),
        ({"network": "text"}, "net.xml"),
        ({"network": NETWORK.replace('x="95"', "")}, "'x' is missing"),
    ],
)
def test_invalid_input_is_reported_and_leaves_no_output(tmp_path, documents, message):
    with pytest.raises(InputError, match=message):
        convert_documents(tmp_path, **documents)
    assert not list((tmp_path / "output").iterdir())
