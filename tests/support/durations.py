"""Recorded test durations: by module and function, the mean seconds of one parameter case."""

import fcntl
import json
import statistics
from collections import defaultdict
from pathlib import Path, PurePosixPath

RECORDED_PATH = Path(__file__).parents[1] / "durations.json"
# The key of a module's longest setup, which any test of a module-scoped fixture may have to run.
_SETUP_KEY = "setup"
_DEFAULT_DURATION_S = 0.5


def read_core_wait_s():
    """Return how long this thread has been runnable without a core; 0 if that is unknown."""
    try:
        return int(Path("/proc/thread-self/schedstat").read_text().split()[1]) / 1e9
    except OSError:
        return 0


def split_node_id(node_id):
    """Return the module's path and the function's name."""
    module, _, name = node_id.partition("::")
    return module, name.partition("[")[0].partition("@")[0]


class Durations:
    """An unrecorded function gets the mean of its module, or else of its directory."""

    def __init__(self, modules):
        self._modules, samples = modules, defaultdict(list)
        for module, functions in modules.items():
            for key in (module, str(PurePosixPath(module).parent)):
                samples[key] += [value for name, value in functions.items() if name != _SETUP_KEY]
        self._means_s = {key: statistics.fmean(values) for key, values in samples.items()}

    def is_recorded(self, module, function):
        return function in self._modules.get(module, {})

    def estimate_case_s(self, module, function):
        directory_s = self._means_s.get(str(PurePosixPath(module).parent), _DEFAULT_DURATION_S)
        return self._modules.get(module, {}).get(function, self._means_s.get(module, directory_s))

    def get_setup_s(self, module):
        return self._modules.get(module, {}).get(_SETUP_KEY, 0)


def load_durations():
    return Durations(json.loads(RECORDED_PATH.read_text()))


class DurationRecorder:
    """A pytest plugin that writes the recorded durations to path, updated by this session's."""

    def __init__(self, path, root):
        self._path, self._root = path, root
        self._cases_s = defaultdict(lambda: defaultdict(float))  # by function, then node ID
        self._setups_s = defaultdict(float)  # by module

    def pytest_runtest_logreport(self, report):
        module, function = split_node_id(report.nodeid)
        is_skipped = report.skipped and not hasattr(report, "wasxfail")
        if is_skipped or not hasattr(report, "uncontended_s"):  # or its worker has crashed
            return
        self._cases_s[module, function][report.nodeid] += report.uncontended_s
        if report.when == "setup":
            self._setups_s[module] = max(self._setups_s[module], report.uncontended_s)

    def pytest_sessionfinish(self):
        self._path.parent.mkdir(parents=True, exist_ok=True)
        with self._path.open("a+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # make runs several sessions at once
            file.seek(0)
            modules = json.loads(file.read() or RECORDED_PATH.read_text())
            for (module, function), cases_s in self._cases_s.items():
                functions = modules.setdefault(module, {})
                functions[function] = round(statistics.fmean(cases_s.values()), 2)
                if self._setups_s[module] >= 1:
                    functions[_SETUP_KEY] = round(self._setups_s[module], 2)
            file.truncate(0)
            print(
                json.dumps(self._drop_deleted_tests(modules), indent=0, sort_keys=True), file=file
            )

    def _drop_deleted_tests(self, modules):
        kept = defaultdict(dict)
        for module, functions in modules.items():
            if names := [name for name in functions if is_test_defined(self._root / module, name)]:
                kept[module] = {key: functions[key] for key in {*names, _SETUP_KEY} & {*functions}}
        return kept


def is_test_defined(path, function):
    return path.is_file() and f"def {function}(" in path.read_text()
