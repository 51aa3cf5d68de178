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
PARALLEL = --jobs --keep-going --no-print-directory --output-sync
# The cluster tests have deadlines, so they start when all other work has ended.
SERIAL = --jobs=1 --keep-going --no-print-directory
# The BLAS threads of concurrent test workers would spin while they wait for each other.
PYTEST = env OPENBLAS_NUM_THREADS=1 $(BIN)/pytest -q --dist loadgroup --no-loadscope-reorder
TIER_PYTEST = $(PYTEST) --tier=$(TIER) --record-durations=runs/durations.json
# Modules are byte-compiled at their first import instead of at installation, since most are never
# imported. Without that cache, each process would take seconds longer to start.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: run test test-all untimed-checks unit-tests cluster-tests bounds-tests lint kernels install
.PHONY: newest-python-kernels newest-python-tests

run: .venv/installed-base
	$(BIN)/polefuse run $(SCENARIO)

test: install
	$(MAKE) $(SERIAL) TIER=quick unit-tests cluster-tests

test-all: install
	$(MAKE) $(SERIAL) TIER=$(if $(HAS_BOTH_TIERS),slow,all) untimed-checks cluster-tests

untimed-checks:
	$(MAKE) $(PARALLEL) lint bounds-tests unit-tests

unit-tests: kernels
	$(TIER_PYTEST) -n $(CORE_COUNT) -m "not processes"

cluster-tests: kernels
	$(TIER_PYTEST) -n $(call count_workers,3) -m processes

# Compiles the kernels with bounds checks, which they lack in service, and repeats their tests.
bounds-tests: export NUMBA_BOUNDSCHECK = 1
bounds-tests: install
	$(BIN)/polefuse run field --clock virtual --set duration_s=2 \
		--set site.intersections=9 --output runs/bounds >/dev/null
	$(PYTEST) -n $(call count_workers,3) -m "not processes" \
		$(addprefix tests/,codec fusion planner pole results simd studies wire)

# Needs idle cores, since a late result fails it.
newest-python-tests: newest-python-kernels
	.venv-newest/bin/polefuse run --set duration_s=5 --set site.intersections=4 \
		--output runs/newest-python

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
