import os
import subprocess
import sys

import pytest

from polefuse.simulation.compilation import SCENARIO_JOBS

KERNELS = """
import os
from pathlib import Path

from numba.core import event

from polefuse.jit import internal_kernel, kernel
from polefuse.precompilation import CompilationJob, load_kernels


class CompilationLog(event.Listener):
    def on_start(self, started):
        with Path(__file__).with_name("compiled").open("a") as file:
            print(started.data["dispatcher"].__name__, os.getpid(), file=file)

    def on_end(self, _):
        pass


event.register("numba:compile", CompilationLog())


@internal_kernel
def require_positive(value):
    if value <= 0:
        raise ValueError("value is not positive")
    return value


@kernel
def double(value):
    return 2 * require_positive(value)


@kernel
def quadruple(value):
    return double(double(value))


def call_double():
    assert double(1) == 2


def fail():
    raise RuntimeError


def call_all():
    assert (double(1), quadruple(1)) == (2, 4)
    try:
        quadruple(0)
    except ValueError as error:
        assert str(error) == "value is not positive"
    else:
        raise AssertionError


def load():
    jobs = [CompilationJob(function, 1) for function in (fail, call_double, call_double)]
    load_kernels(call_all, jobs, print)
"""


@pytest.fixture
def run_load(tmp_path):
    (tmp_path / "kernels.py").write_text(KERNELS)
    log_path = tmp_path / "compiled"
    variables = {"PYTHONPATH": str(tmp_path), "NUMBA_CACHE_DIR": str(tmp_path / "cache")}

    def load_in_new_process():
        """Return the progress reports, and the kernels compiled by the parent and by its jobs."""
        log_path.write_text("")
        command = [sys.executable, "-c", "import kernels; kernels.load()"]
        with subprocess.Popen(
            command, env=os.environ | variables, stdout=subprocess.PIPE
        ) as parent:
            reports = parent.stdout.read().split()
        assert parent.returncode == 0
        names = {True: [], False: []}
        for name, process_id in map(str.split, log_path.read_text().splitlines()):
            if name in ("double", "quadruple"):
                names[int(process_id) == parent.pid].append(name)
        return reports, names[True], names[False]

    return load_in_new_process


def test_jobs_compile_a_kernel_once_and_the_parent_compiles_the_rest(run_load):
    reports, parent_names, job_names = run_load()
    assert reports and (parent_names, job_names) == (["quadruple"], ["double"])
    assert run_load() == ([], [], [])


def test_no_job_starts_if_the_cache_cannot_be_written(run_load, tmp_path):
    (tmp_path / "cache").touch()
    assert run_load()[1:] == (["double", "quadruple"], [])


@pytest.mark.parametrize("job", SCENARIO_JOBS, ids=lambda job: job.function.__name__)
def test_job_runs_without_an_error(job):
    """A failing job would only make the first start slower, which nothing else detects."""
    job.function()
