"""Operations on tables held as one NumPy array per column."""

from collections.abc import Mapping, Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

Columns = Mapping[str, Any]
Integers = NDArray[np.int64]
Mask = NDArray[np.bool_]

# The time of an event that did not happen, such as the delivery of a lost datagram.
NEVER_NS: Final = np.iinfo(np.int64).max


class ListColumn(NamedTuple):
    """A column of lists, flattened."""

    rows: Integers  # [element], the table row that holds the element
    values: NDArray[Any]  # [element]


def select_rows(columns: Columns, rows: Integers | Mask) -> Columns:
    """Return the given rows of every column."""
    return {name: values[rows] for name, values in columns.items()}


def concatenate_columns(tables: Sequence[Columns]) -> Columns:
    """Return the rows of tables that have the same columns, in order."""
    return {name: np.concatenate([table[name] for table in tables]) for name in tables[0]}


def compute_earliest_ns(groups: Integers, times_ns: Integers, group_count: int) -> Integers:
    """Return the minimum of times_ns per group, or NEVER_NS for an empty group."""
    earliest_ns = np.full(group_count, NEVER_NS)
    np.minimum.at(earliest_ns, groups, times_ns)
    return earliest_ns


def sum_groups(groups: Integers, values: NDArray[Any], group_count: int) -> Integers:
    """Return the sum of values per group."""
    return np.bincount(groups, values, group_count).astype(np.int64)


def scatter_values(indices: Integers, values: Any, length: int) -> NDArray[Any]:
    """Return an array of the given length with values at indices and zero elsewhere."""
    array = np.zeros(length, np.asarray(values).dtype)
    array[indices] = values
    return array
