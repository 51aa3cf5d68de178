PYTHON ?= python3
NEWEST_PYTHON ?= python3.15
BIN := .venv/bin
# pytest's "-n auto" ignores the CPU affinity, and starts a worker for each core of the machine.
CORE_COUNT := $(shell $(PYTHON) -c "import os; print(len(os.sched_getaffinity(0)))")
# The number of workers that use $(1) eighths of the cores, rounded up.
count_workers = $(shell echo $$((($(CORE_COUNT) * $(1) + 7) / 8)))
# `make test test-all` runs each test once.
HAS_BOTH_TIERS = $(and $(filter test,$(MAKECMDGOALS)),$(filter test-all,$(MAKECMDGOALS)))
TIER = all
# Tests with timeouts or deadlines must not share the machine, so the stages run in turn.
SERIAL = --jobs=1 --keep-going --no-print-directory
TEST_STAGES = unit-tests cluster-tests realtime-tests
# Where the runs with deadlines write. A disk that stalls is a fault of all their nodes at once.
REALTIME_DIRECTORY ?= $(or $(TMPDIR),/tmp)
# The BLAS threads of concurrent test workers would spin while they wait for each other.
PYTEST = env OPENBLAS_NUM_THREADS=1 $(BIN)/pytest -q --dist loadgroup --no-loadscope-reorder
TIER_PYTEST = $(PYTEST) --tier=$(TIER) --record-durations=runs/durations.json
# Modules are byte-compiled at their first import instead of at installation, since most are never
# imported. Without that cache, each process would take seconds longer to start.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: run test test-all $(TEST_STAGES) bounds-tests bounds-kernels lint kernels install
.PHONY: newest-python-kernels newest-python-tests

run: .venv/installed-base
	$(BIN)/polefuse run $(SCENARIO)

test: install
	$(MAKE) $(SERIAL) TIER=quick $(TEST_STAGES)

test-all: install
	$(MAKE) $(SERIAL) TIER=$(if $(HAS_BOTH_TIERS),slow,all) lint bounds-tests $(TEST_STAGES)

unit-tests: kernels
	$(TIER_PYTEST) -n $(CORE_COUNT) -m "not wall_clock"

cluster-tests: kernels
	$(TIER_PYTEST) -n $(call count_workers,3) -m "wall_clock and not realtime"

realtime-tests: kernels
	sync
	TMPDIR=$(REALTIME_DIRECTORY) $(TIER_PYTEST) -m realtime

# Compiles the kernels with bounds checks, which they lack in service, and repeats their tests.
bounds-tests bounds-kernels: export NUMBA_BOUNDSCHECK = 1
bounds-tests: bounds-kernels
	$(PYTEST) -n $(CORE_COUNT) -m "not wall_clock" \
		$(addprefix tests/,codec fusion planner pole results sector simd studies wire)

bounds-kernels: install
	$(BIN)/polefuse run field --clock virtual --set duration_s=2 \
		--set site.intersections=9 --output runs/bounds >/dev/null

# Needs idle cores, since a late result fails it.
newest-python-tests: newest-python-kernels
	.venv-newest/bin/polefuse run --set duration_s=5 --set site.intersections=4 \
		--output $(REALTIME_DIRECTORY)/polefuse-newest-python

newest-python-kernels:
	$(NEWEST_PYTHON) -m venv .venv-newest
	.venv-newest/bin/pip install --quiet .
	.venv-newest/bin/polefuse compile --simulator

kernels: install
	$(BIN)/polefuse compile --simulator

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

install: .venv/installed

.venv/installed: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-compile --editable ".[dev]"
	touch $@ .venv/installed-base

.venv/installed-base: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-compile --editable .
	touch $@
