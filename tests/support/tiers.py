"""Divides the tests into the quick tier of `make test` and the slow one, by recorded durations.

The quick tier follows from the durations in `tests/durations.json`. A new test is estimated from
the others in its module or directory. The tier takes:

- each test of a promise, with as many parameter cases as fit into 5 s, and at least one;
- as many cases of every other test as fit into 1 s, unless it starts a cluster;
- one case of each module that has one recorded at under 3 s;
- each directory's fastest test without a cluster, and its fastest with one, if under 15 s.
"""

import re
from collections import defaultdict
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from tests.support.durations import split_node_id

ROOT = Path(__file__).parents[2]
_PROMISE_ROW = re.compile(r"^\| ([^|]+) \| `([\w/]+\.py)` \| `(test_\w+)` \|$", re.MULTILINE)
_FUNCTION_BUDGET_S = 1.0
_PROMISE_BUDGET_S = 5.0
_MODULE_MINIMUM_LIMIT_S = 3.0
_CLUSTER_LIMIT_S = 15.0


class Case(NamedTuple):
    node_id: str
    uses_processes: bool = False
    uses_shared_fixture: bool = False


def list_promise_tests():
    """Return the promise, module and function of each row of the manual's table."""
    rows = _PROMISE_ROW.findall((ROOT / "docs/design/development.md").read_text())
    return [(promise, f"tests/{path}", function) for promise, path, function in rows]


def select_quick_cases(cases, durations, promise_functions):
    """Return the node IDs of the quick tier. promise_functions has (module, function) pairs."""
    functions = defaultdict(list)
    for case in cases:
        functions[split_node_id(case.node_id)].append(case)
    counts, modules, directories = {}, defaultdict(list), defaultdict(list)
    for key, (first, *_) in functions.items():
        module, case_s = key[0], max(durations.estimate_case_s(*key), 0.01)
        first_s = max(case_s, first.uses_shared_fixture * durations.get_setup_s(module))
        if key in promise_functions:
            counts[key] = max(1, int(_PROMISE_BUDGET_S / case_s))
        elif first_s <= _FUNCTION_BUDGET_S and not first.uses_processes:
            counts[key] = int(_FUNCTION_BUDGET_S / case_s)
        is_recorded = durations.is_recorded(*key)
        if is_recorded and first_s <= _MODULE_MINIMUM_LIMIT_S and not first.uses_processes:
            modules[module].append((first_s, key))
        if first_s <= _CLUSTER_LIMIT_S or not first.uses_processes:
            directory = PurePosixPath(module).parent, first.uses_processes
            directories[directory].append((not is_recorded, first_s, key))
    for candidates in (*modules.values(), *directories.values()):
        counts.setdefault(min(candidates)[-1], 1)
    return {
        case.node_id
        for key, count in counts.items()
        for case in _select_evenly(functions[key], count)
    }


def _select_evenly(items, count):
    return items[:: -(-len(items) // count)]
