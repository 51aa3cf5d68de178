import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from polefuse.errors import InputError
from polefuse.training.label_file import VERSION_KEY, read_label_file, write_label_file
from tests.support.codec.recorded_tokens import record_tokens

COLUMNS = {
    "token": [[0.5] * 8, [1.0] * 8, [2.0] * 8],
    "camera": [True, True, False],
    "radar": [False, True, False],
    "microphone": [False, False, False],
    "is_object": [True, False, None],
    "class": ["bus", None, None],
    "x_m": [1.0, None, None],
    "y_m": [2.0, None, None],
}


def read_columns(directory, columns, metadata=None):
    pq.write_table(pa.table(columns, metadata=metadata), directory / "labels.parquet")
    return read_label_file(directory / "labels.parquet")


def test_label_file_round_trips(tmp_path):
    labels = record_tokens(profile="field").select_rows(slice(2000))
    write_label_file(tmp_path / "labels.parquet", labels)
    np.testing.assert_equal(read_label_file(tmp_path / "labels.parquet"), labels)


@pytest.mark.parametrize(
    "changes",
    [
        {"token": pa.array(COLUMNS["token"], pa.list_(pa.float32(), 8))},
        {"token": pa.array(COLUMNS["token"], pa.large_list(pa.float64()))},
        {"camera": [1, 1, 0], "is_object": [1.0, 0.0, np.nan]},
        {"radar": ["false", "TRUE", "False"]},
        {"class": [" Bus ", "", None]},
        {"class": pa.array(COLUMNS["class"]).dictionary_encode()},
        {"x_m": [1, None, None], "y_m": [2.0, np.nan, np.nan]},
        {"heading_rad": [None] * 3, "__index_level_0__": [4, 5, 6]},
    ],
)
def test_equivalent_column_types_give_the_same_labels(tmp_path, changes):
    columns = {name.upper(): values for name, values in reversed((COLUMNS | changes).items())}
    np.testing.assert_equal(read_columns(tmp_path, columns), read_columns(tmp_path, COLUMNS))


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"class": None}, "column class is missing"),
        ({"heading": [0.0] * 3}, "column 'heading' is not one of"),
        ({"X_m": [0.0] * 3}, "column x_m occurs more than once"),
        ({"token": ["a", "b", "c"]}, "column token has type string"),
        ({"token": [[0.0] * 8, [0.0] * 9, [0.0] * 8]}, "row 1: token has 9 values, expected 8"),
        ({"token": [[0.0] * 8, [0.0] * 8, None]}, "row 2: token has 0 values"),
        ({"token": [[0.0] * 513] * 3}, "token width is 513"),
        ({"token": [[0.0] * 8, [1e6] * 8, [0.0] * 8]}, "row 1: token has a value"),
        ({"token": [[0.0] * 8, [0.0] * 8, [0.0] * 7 + [None]]}, "row 2: token has a value"),
        ({"camera": [True, None, False]}, "row 1: camera is null"),
        ({"is_object": [1.0, 0.7, 0.0]}, "row 1: is_object is 0.7"),
        ({"class": ["bus", "{van}", None]}, "row 1: class is '{van}'"),
        ({"class": [2, 0, 0]}, "row 0: class is '2'"),
        ({"x_m": [1.0, 3.0, None]}, "row 1: only one of x_m and y_m"),
        ({"length_m": [4.0, None, None]}, "row 0: only one of length_m and width_m"),
        ({"length_m": [4.0, 0.0, 1.0], "width_m": [1.0] * 3}, "row 1: length_m and width_m are"),
        ({"x_m": [551_000.0, None, None]}, "row 0: x_m is 551000, expected metres from the pole"),
        ({"heading_rad": [0.0, 270.0, None]}, "row 1: heading_rad is 270, expected radians"),
    ],
)
def test_invalid_column_is_reported_with_its_row(tmp_path, changes, message):
    columns = {name: values for name, values in (COLUMNS | changes).items() if values is not None}
    with pytest.raises(InputError) as raised:
        read_columns(tmp_path, columns)
    assert f"labels.parquet: {message}" in str(raised.value)


def test_unreadable_files_are_reported(tmp_path):
    (tmp_path / "labels.csv").write_text("token,camera\n")
    for path in tmp_path / "labels.csv", tmp_path / "absent.parquet", tmp_path:
        with pytest.raises(InputError, match="as Parquet"):
            read_label_file(path)
    with pytest.raises(InputError, match="no rows"):
        read_columns(tmp_path, {name: [] for name in COLUMNS})
    with pytest.raises(InputError, match="version"):
        read_columns(tmp_path, COLUMNS, {VERSION_KEY: b"2"})


def test_any_column_content_is_parsed_or_reported_in_one_line(tmp_path):
    scalars = [st.booleans(), st.integers(-(2**63), 2**63 - 1), st.floats(), st.text(), st.binary()]
    cells = [*scalars, st.dates(), st.lists(st.floats(), max_size=9)]
    columns = st.one_of(*(st.lists(st.none() | cell, min_size=3, max_size=3) for cell in cells))

    @settings(derandomize=True, deadline=None, max_examples=200)
    @given(name=st.sampled_from([*COLUMNS, "heading_rad"]), values=columns)
    def check_column(name, values):
        try:
            assert read_columns(tmp_path, COLUMNS | {name: values}).position_xy_m.shape == (3, 2)
        except InputError as error:
            assert name in str(error) and "\n" not in str(error)

    check_column()
