PYTHON ?= python3
BIN := .venv/bin
# pytest's "-n auto" ignores the CPU affinity, and starts a worker for each core of the machine.
CORE_COUNT = $(shell $(PYTHON) -c "import os; print(len(os.sched_getaffinity(0)))")
# A test cluster gets four cores to itself.
CLUSTER_COUNT = $(shell echo $$(($(CORE_COUNT) / 4)))

.PHONY: run test unit-tests cluster-tests bounds-tests lint kernels install

run: install
	$(BIN)/polefuse run $(SCENARIO)

# The BLAS threads of concurrent test workers would spin while they wait for each other.
unit-tests cluster-tests bounds-tests: export OPENBLAS_NUM_THREADS = 1

# The cluster tests mostly wait, so the unit tests run beside them at a lower priority.
test: kernels
	$(MAKE) --jobs 2 --keep-going --no-print-directory --assume-old kernels unit-tests cluster-tests

unit-tests: kernels
	nice $(BIN)/pytest -q -n $(CORE_COUNT) --maxprocesses 16 --dist worksteal -m "not processes"

cluster-tests: kernels
	$(BIN)/pytest -q -n $(CLUSTER_COUNT) --dist loadfile -m processes

# Compiles the kernels with bounds checks, which they lack in service, and repeats their tests.
bounds-tests: export NUMBA_BOUNDSCHECK = 1
bounds-tests: install
	$(BIN)/polefuse run field --clock virtual --set duration_s=2 --set site.intersections=9 \
		--output runs/bounds >/dev/null
	$(BIN)/pytest -q -n $(CORE_COUNT) --maxprocesses 16 --dist worksteal -m "not processes" \
		$(addprefix tests/,codec fusion planner pole results simd wire)

# Fills the kernel cache once, so that the test workers do not each compile the same kernels.
kernels: install
	$(BIN)/polefuse run --clock virtual --set duration_s=0.1 --output runs/kernels >/dev/null

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

install: .venv/installed

.venv/installed: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --editable ".[dev]"
	touch $@
