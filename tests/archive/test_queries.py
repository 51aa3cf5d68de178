"""`polefuse counts` and `polefuse conflicts` on an archive with days, quarter hours and minutes."""

import itertools
import shutil
from collections import Counter
from datetime import UTC, datetime
from importlib.resources import files
from zoneinfo import ZoneInfo

import msgspec
import pyarrow.parquet as pq
import pytest

from polefuse.archive.csv_text import format_text
from polefuse.archive.layout import OBSERVED_COUNT_COLUMNS
from polefuse.archive.periods import BinSize, divide_period, load_time_zone, parse_time
from polefuse.errors import InputError
from tests.support.archive.scenes import LEFT, MIDNIGHT, NORTH_CROSSING, SECTOR, Archive, Scene
from tests.support.commands import run_command

PERIOD = range(MIDNIGHT - 2 * 9000, MIDNIGHT + 9000 + 1200)
LEFT_FRAMES = range(PERIOD.start + 300, PERIOD.stop - 100, 700)  # of the closest approach
NAMES = ('=HYPERLINK("x"), Elm', "1")
LOS_ANGELES = ZoneInfo("America/Los_Angeles")


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    """Intersection 1 is blind in the first quarter hour, and partly so in the second."""
    scene, archive = Scene(), Archive(str(tmp_path_factory.mktemp("archive")))
    for frame in LEFT_FRAMES:
        scene.add_user(frame - 39, LEFT)
    scene.abstains |= {(frame, 1) for frame in PERIOD[:9000]}
    scene.rectangles |= {(frame, 1): [(-42, -42, 6, 42, 2)] for frame in PERIOD[9000:13500]}
    scene.rectangles |= {(frame, 1): [(-42, -42, -20, 42, 3)] for frame in PERIOD[13500:14000]}
    scene.impairments |= {(frame, 1): [] for frame in PERIOD[13500:14000]}  # It is no fault.
    scene.add_user(MIDNIGHT + 100, NORTH_CROSSING, "pedestrian", intersection=1)
    for offset, speed_m_s, intersection in ((-3000, 9, 1), (550, 6, 0), (1250, 7, 0), (9500, 8, 0)):
        scene.add_step_out(MIDNIGHT + offset, speed_m_s, intersection)
    items = (
        msgspec.structs.replace(item, name=name)
        for item, name in zip(SECTOR.intersections, NAMES, strict=True)
    )
    archive.write_period(
        scene.list_outcomes,
        PERIOD,
        sector=msgspec.structs.replace(SECTOR, intersections=tuple(items)),
    )
    return archive


def format_frame(frame):
    return datetime.fromtimestamp(frame / 10, UTC).isoformat()


@pytest.mark.parametrize("size", BinSize)
@pytest.mark.parametrize(
    "offsets", [(-(10**6), 10**6), (-9000, 9000), (-12345, 4321), (-8000, -7000), (9100, 9900)]
)
def test_any_period_and_bin_has_exactly_its_passages(archive, offsets, size):
    period = range(MIDNIGHT + offsets[0], MIDNIGHT + offsets[1])
    options = (
        f"--from={format_frame(period.start)}",
        f"--to={format_frame(period.stop)}",
        f"--bin={size}",
    )
    rows = archive.run_query("counts", *options, "--movement=left", "--intersection=id:0")
    length = {"15min": 9000, "hour": 36000, "day": 864000}.get(size)
    starts = (
        frame - frame % length if length else period.start // 10 * 10
        for frame in LEFT_FRAMES
        if frame in period
    )
    assert {
        row["bin_start"]: int(row["volume"]) for row in rows if row["volume"] not in ("", "0")
    } == Counter(map(format_frame, starts))


def test_unobserved_bin_is_empty_and_an_observed_one_is_zero(archive):
    rows = archive.run_query("counts", "--intersection=id:1", "--sum-over=leg,class")
    assert list(rows[0])[:7] == [
        "bin_start",
        "intersection",
        "leg",
        "movement",
        "class",
        "volume",
        "observed_share",
    ]

    def list_values(movement):
        return [
            (row["volume"], row["observed_share"]) for row in rows if row["movement"] == movement
        ]

    assert list_values("through") == [("", "0"), ("1", "1"), ("0", "1"), ("0", "0.1333")]
    assert list_values("crosswalk") == [("", "0"), ("1", "0.5"), ("1", "1"), ("0", "0.1333")]


def test_intersection_without_any_count_still_has_rows(archive):
    rows = archive.run_query("counts", f"--to={PERIOD[9000]}", "--intersection=id:1")
    assert [(row["leg"], row["volume"], row["observed_share"]) for row in rows] == [
        ("all", "", "0")
    ]


def test_selected_movement_that_never_occurred_is_zero(archive):
    rows = archive.run_query(
        "counts", "--intersection=id:1", "--movement=right,u_turn", "--bin=total"
    )
    assert [(row["movement"], row["volume"]) for row in rows] == [("right", "0"), ("u_turn", "0")]


def test_conflicts_are_listed_worst_first_in_local_time(archive):
    rows = archive.run_query("conflicts", "--time-zone=America/Los_Angeles")
    assert [round(float(row["max_speed_m_s"])) for row in rows] == [9, 8, 7, 6]
    assert rows[0]["time"].startswith("2024-10-03T16:55:02.") and rows[0]["time"].endswith("-07:00")
    assert rows[0]["url"] == f"http://127.0.0.1:1/#intersection=1&frame={rows[0]['frame']}"
    assert rows[1]["intersection_name"] == "'" + NAMES[0]
    assert (
        archive.run_query("conflicts", "--time-zone=America/Los_Angeles", "--limit=2") == rows[:2]
    )
    assert len(archive.run_query("conflicts", f"--min-severity={rows[2]['severity']}")) == 3
    assert (
        len(archive.run_query("conflicts", "--from=2024-10-04T00:01", "--to=2024-10-04T00:15")) == 1
    )
    assert archive.run_query("conflicts", "--kind=rear_end,head_on") == []


def test_intersections_are_ranked_per_observed_hour(archive):
    def list_ranks(*options):
        rows = archive.run_query("conflicts", *options)
        for row in (row for row in rows if row["conflicts"]):
            count = float(row["expected_conflicts"])
            assert count == pytest.approx(int(row["conflicts"]), rel=0.1)
            rate = count / float(row["observed_hours"])
            assert float(row["conflicts_per_hour"]) == pytest.approx(rate, rel=1e-3)
        return [(row["intersection"], row["conflicts"], row["observed_hours"][:5]) for row in rows]

    assert list_ranks("--rank=rate") == [("0", "3", "0.783"), ("1", "1", "0.408")]
    assert list_ranks("--rank=severity", "--kind=pedestrian") == [
        ("1", "1", "0.408"),
        ("0", "3", "0.783"),
    ]
    assert list_ranks("--rank=rate", f"--to={PERIOD[9000]}") == [
        ("0", "0", "0.25"),
        ("1", "", "0.0"),
    ]


@pytest.mark.parametrize(
    "options",
    [
        [],
        ["--kind=pedestrian"],
        ["--kind=head_on"],
        ["--intersection=id:0"],
        ["--min-severity=3.5"],
    ],
    ids=str,
)
def test_ranking_from_the_totals_of_a_day_equals_that_from_its_episodes(archive, tmp_path, options):
    copy = Archive(str(shutil.copytree(archive.location, tmp_path / "a")))
    shutil.rmtree(tmp_path / "a/days")
    options = ["--rank=rate", "--from=2024-10-03", "--to=2024-10-05", *options]
    assert archive.run_query("conflicts", *options) == copy.run_query("conflicts", *options) != []


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (
            ["--from=2024-10-05"],
            "lacks that period; it covers 2024-10-03T23:30:00+00:00 to 2024-10-04T00:17",
        ),
        (["--from=2024-10-03T01:00", "--to=2024-10-03T02:00"], "lacks that period"),
        (["--from=2024-10-04", "--to=2024-10-04"], "does not end after its start"),
        (["--from=1980-01-01"], "longer than 3660 days"),
        (["--from=10/04/2024"], "is not a time such as"),
        (["--time-zone=Pacific"], "unknown time zone 'Pacific'"),
        (["--intersection=Oak"], "has no intersection 'Oak'"),
        (["--output=/nonexistent/a.csv"], "cannot write /nonexistent/a.csv: No such file"),
    ],
)
def test_bad_option_is_explained(archive, options, message):
    for command in ("counts", "conflicts"):
        assert message in archive.get_error(command, "--time-zone=UTC", *options)


@pytest.mark.parametrize("damage", ["flip", "truncate", "delete"])
def test_damaged_file_is_named_and_the_output_is_unchanged(archive, tmp_path, damage):
    copy = Archive(str(shutil.copytree(archive.location, tmp_path / "a")))
    (path,) = (tmp_path / "a/days/conflicts").rglob("*.parquet")
    content = bytearray(path.read_bytes())
    content[30] ^= 1
    path.write_bytes(content[: 100 if damage == "truncate" else None])
    if damage == "delete":
        path.unlink()
    (output := tmp_path / "a.csv").write_text("earlier")
    assert str(path) in copy.get_error("conflicts", f"--output={output}")
    assert output.read_text() == "earlier"
    shutil.rmtree(tmp_path / "a/days")
    assert copy.run_query("conflicts") == archive.run_query("conflicts")


def test_directory_that_is_no_archive_is_refused(tmp_path):
    assert "is not an archive" in run_command("counts", str(tmp_path / "missing")).stderr


def test_days_and_hours_follow_daylight_saving():
    for date, hour_count in (("2026-03-08", 23), ("2026-11-01", 25)):
        first_frame = parse_time(date, LOS_ANGELES)
        edges = divide_period(range(first_frame + 5, first_frame + 6), BinSize.DAY, LOS_ANGELES)
        assert edges.tolist() == [first_frame, first_frame + hour_count * 36000]
        assert len(divide_period(range(*edges), BinSize.HOUR, LOS_ANGELES)) == hour_count + 1
    assert (
        divide_period(range(MIDNIGHT, MIDNIGHT + 1), BinSize.HOUR, ZoneInfo("Asia/Kathmandu"))[0]
        == MIDNIGHT - 27000
    )
    with pytest.raises(InputError, match="does not exist in America/Los_Angeles"):
        parse_time("2026-03-08T02:30", LOS_ANGELES)
    with pytest.raises(InputError, match=r"occurs twice .* 2026-11-01T01:30:00-07:00 or .*-08:00"):
        parse_time("2026-11-01 01:30", LOS_ANGELES)


def test_host_time_zone_is_a_name_or_a_file(monkeypatch):
    for value in ("America/Los_Angeles", f":{files('tzdata')}/zoneinfo/America/Los_Angeles"):
        monkeypatch.setenv("TZ", value)
        assert parse_time("2024-10-03T17:00", load_time_zone(None)) == MIDNIGHT


def test_names_stay_text_in_a_spreadsheet():
    names = ["5th & Main", "007", "3/4", " @x", "-A, B", 'Say "a"']
    expected = ["5th & Main", "'007", "'3/4", "' @x", '"\'-A, B"', '"Say ""a"""']
    assert list(map(format_text, names)) == expected


def test_sector_without_its_list_of_intersections_is_not_left_out(archive, tmp_path):
    copy = Archive(str(shutil.copytree(archive.location, tmp_path / "a")))
    shutil.rmtree(tmp_path / "a/intersections")
    assert "intersections/shard-0-* is missing" in copy.get_error("conflicts", "--rank=rate")


@pytest.mark.parametrize("offsets", [(-8000, -1000), (-8000, 9000), (-18000, -1000)])
def test_deleted_quarter_hour_of_a_merged_day_is_unobserved(archive, tmp_path, offsets):
    copy = Archive(str(shutil.copytree(archive.location, tmp_path / "a")))
    for table in ("passages", "coverage"):
        (tmp_path / f"a/{table}/date=2024-10-03/shard=0/2345.parquet").unlink()
    period = f"--from={MIDNIGHT + offsets[0]}", f"--to={MIDNIGHT + offsets[1]}"
    rows = copy.run_query("counts", *period, "--intersection=id:0", "--movement=left")
    values = {row["bin_start"][11:16]: (row["volume"], row["observed_share"]) for row in rows}
    assert values.pop("23:45") == ("", "0")
    assert all(share == "1" for _, share in values.values())


@pytest.mark.parametrize("text", ["2024-10-04 7:00", "2024/10/04 07:00", " 2024/10/4 7:00:00 "])
def test_time_may_have_slashes_and_lack_leading_zeros(text):
    assert parse_time(text, UTC) == MIDNIGHT + 7 * 36000


@pytest.mark.parametrize("text", ["1/2/2027", "10/04/24", "2024-10-04 7:5", "2024-10-04 7:00 PM"])
def test_ambiguous_time_is_refused(text):
    with pytest.raises(InputError, match=f"'{text}' is not a time"):
        parse_time(text, UTC)


def test_unobserved_pedestrians_are_unknown_beside_observed_vehicles(tmp_path):
    scene, archive, period = Scene(), Archive(str(tmp_path)), range(MIDNIGHT, MIDNIGHT + 600)
    scene.add_user(MIDNIGHT + 100, LEFT)
    scene.rectangles |= {(frame, 0): [(-42, -42, 42, 42, 2)] for frame in period}
    archive.write_period(scene.list_outcomes, period)
    rows = archive.run_query("counts", "--bin=total", "--intersection=id:0")
    assert [(row["class"], row["volume"], row["observed_share"]) for row in rows] == [
        ("pedestrian", "", "0"),
        ("car", "1", "1"),
    ]
    for option in ("--class=car", "--movement=left"):
        assert len(archive.run_query("counts", "--bin=total", "--intersection=id:0", option)) == 1
    rows = archive.run_query("conflicts", "--rank=rate", "--kind=pedestrian,cyclist")
    assert [(row["conflicts"], row["observed_share"]) for row in rows] == [
        ("0", "1.0"),
        ("", "0.0"),
    ]


def test_conflicts_without_a_rate_rank_above_an_intersection_without_conflicts(tmp_path):
    scene, archive, period = Scene(), Archive(str(tmp_path)), range(MIDNIGHT, MIDNIGHT + 600)
    scene.add_step_out(MIDNIGHT + 100, intersection=1)
    scene.rectangles |= {(frame, 1): [(0, 0, 42, 42, 3)] for frame in period}
    archive.write_period(scene.list_outcomes, period)
    rows = archive.run_query("conflicts", "--rank=rate", "--kind=pedestrian")
    assert [(row["intersection"], row["conflicts"]) for row in rows] == [("1", "1"), ("0", "0")]


@pytest.mark.parametrize(
    ("user_mask", "kind", "expected_share"), [(3, "", 0.5), (2, "pedestrian", 0.5), (2, "", 0.5)]
)
def test_rate_has_only_the_conflicts_of_the_observed_time(
    tmp_path, user_mask, kind, expected_share
):
    """The second conflict of intersection 1 is seen while its east side is unobserved."""
    scene, archive, period = Scene(), Archive(str(tmp_path)), range(MIDNIGHT, MIDNIGHT + 600)
    for offset, intersection in itertools.product((100, 400), range(2)):
        scene.add_step_out(MIDNIGHT + offset, intersection=intersection)
    scene.rectangles |= {(frame, 1): [(0, -42, 42, 42, user_mask)] for frame in period[300:]}
    archive.write_period(scene.list_outcomes, period)
    rows = archive.run_query("conflicts", "--rank=rate", *[f"--kind={kind}"] * bool(kind))
    assert [row["conflicts"] for row in rows] == ["2", "2"]
    assert min(float(row["observed_share"]) for row in rows) == expected_share
    rates = [float(row["conflicts_per_hour"]) for row in rows]
    assert rates == pytest.approx([120, 120], rel=0.05)


@pytest.mark.parametrize(("kind", "expected_share"), [("", 0), ("crossing", 1)])
def test_ranking_states_that_pedestrians_were_unobserved(tmp_path, kind, expected_share):
    scene, archive, period = Scene(), Archive(str(tmp_path)), range(MIDNIGHT, MIDNIGHT + 600)
    scene.rectangles = {(frame, 0): [(-42, -42, 42, 42, 2)] for frame in period}
    archive.write_period(scene.list_outcomes, period)
    options = "--rank=rate", "--intersection=id:0", *[f"--kind={kind}"] * bool(kind)
    assert float(archive.run_query("conflicts", *options)[0]["observed_share"]) == expected_share


def test_intersection_without_a_rate_ranks_by_the_conflicts_that_were_seen(tmp_path):
    scene, archive, period = Scene(), Archive(str(tmp_path)), range(MIDNIGHT, MIDNIGHT + 600)
    for offset, intersection in ((100, 0), (100, 1), (400, 1)):
        scene.add_step_out(MIDNIGHT + offset, intersection=intersection)
    scene.rectangles = {(frame, 1): [(0, 0, 42, 42, 2)] for frame in period}
    archive.write_period(scene.list_outcomes, period)
    rows = archive.run_query("conflicts", "--rank=rate")
    assert [(row["intersection"], bool(row["conflicts_per_hour"])) for row in rows] == [
        ("1", False),
        ("0", True),
    ]


def test_briefly_observed_intersection_ranks_by_the_conflicts_that_were_seen(tmp_path):
    scene, archive, period = Scene(), Archive(str(tmp_path)), range(MIDNIGHT, MIDNIGHT + 600)
    for offset, intersection in ((100, 0), (100, 1), (400, 1)):
        scene.add_step_out(MIDNIGHT + offset, intersection=intersection)
    scene.rectangles = {(frame, 1): [(0, 0, 42, 42, 2)] for frame in period[50:]}
    archive.write_period(scene.list_outcomes, period)
    rows = archive.run_query("conflicts", "--rank=rate")
    assert [row["intersection"] for row in rows] == ["1", "0"]
    assert float(rows[0]["conflicts_per_hour"]) == 0


def test_day_of_format_2_gives_the_same_ranking_before_and_after_its_upgrade(tmp_path):
    scene, archive, period = Scene(), Archive(str(tmp_path)), range(MIDNIGHT - 600, MIDNIGHT)
    for offset, intersection in itertools.product((100, 400), range(2)):
        scene.add_step_out(period[offset], intersection=intersection)
    scene.rectangles |= {(frame, 1): [(0, -42, 42, 42, 2)] for frame in period[300:]}
    writer = archive.write_period(scene.list_outcomes, period)
    query = "conflicts", "--rank=rate", "--from=2024-10-03", "--to=2024-10-04"
    expected_rows, (path,) = archive.run_query(*query), tmp_path.glob("days/episode_totals/*/*")
    assert [float(row["conflicts_per_hour"]) for row in expected_rows] == pytest.approx(
        [120, 120], rel=0.05
    )
    expected_table = pq.ParquetFile(path).read()
    pq.write_table(expected_table.drop_columns(list(OBSERVED_COUNT_COLUMNS)), path)
    assert archive.run_query(*query) == expected_rows
    writer.describe_archived_intersections()
    assert pq.ParquetFile(path).read() == expected_table
