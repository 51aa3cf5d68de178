PYTHON ?= python3
NEWEST_PYTHON ?= python3.15
BIN := .venv/bin
# pytest's "-n auto" ignores the CPU affinity, and starts a worker for each core of the machine.
CORE_COUNT := $(shell $(PYTHON) -c "import os; print(len(os.sched_getaffinity(0)))")
# The number of workers that use $(1) eighths of the cores, rounded up.
count_workers = $(shell echo $$((($(CORE_COUNT) * $(1) + 7) / 8)))
# `make test test-all` runs each test once, and with --jobs the two targets share the cores.
HAS_BOTH_TIERS = $(and $(filter test,$(MAKECMDGOALS)),$(filter test-all,$(MAKECMDGOALS)))
TIER = all
PARALLEL = --jobs --keep-going --no-print-directory
# The BLAS threads of concurrent test workers would spin while they wait for each other.
PYTEST = env OPENBLAS_NUM_THREADS=1 $(BIN)/pytest -q --dist loadgroup --no-loadscope-reorder
TIER_PYTEST = $(PYTEST) --tier=$(TIER) --record-durations=runs/durations.json
# The cluster tests have deadlines and mostly wait, so all other work runs at the lowest priority.
NICE = nice -n 19
# Modules are byte-compiled at their first import instead of at installation, since most are never
# imported. Without that cache, each process would take seconds longer to start.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: run test test-all unit-tests cluster-tests bounds-tests lint kernels install
.PHONY: newest-python-kernels newest-python-tests

run: .venv/installed-base
	$(BIN)/polefuse run $(SCENARIO)

test: install
	$(MAKE) $(PARALLEL) TIER=quick $(if $(HAS_BOTH_TIERS),CORE_COUNT=$(call count_workers,2)) \
		unit-tests cluster-tests

test-all: install
	$(MAKE) $(PARALLEL) TIER=$(if $(HAS_BOTH_TIERS),slow,all) \
		lint bounds-tests unit-tests cluster-tests

unit-tests: kernels
	$(NICE) $(TIER_PYTEST) -n $(call count_workers,5) -m "not processes"

cluster-tests: kernels
	$(TIER_PYTEST) -n $(call count_workers,3) -m processes

# Compiles the kernels with bounds checks, which they lack in service, and repeats their tests.
bounds-tests: export NUMBA_BOUNDSCHECK = 1
bounds-tests: install
	$(NICE) $(BIN)/polefuse run field --clock virtual --set duration_s=2 \
		--set site.intersections=9 --output runs/bounds >/dev/null
	$(NICE) $(PYTEST) -n $(call count_workers,3) -m "not processes" \
		$(addprefix tests/,codec fusion planner pole results simd studies wire)

# Needs idle cores, since a late result fails it.
newest-python-tests: newest-python-kernels
	.venv-newest/bin/polefuse run --set duration_s=5 --set site.intersections=4 \
		--output runs/newest-python

newest-python-kernels:
	$(NEWEST_PYTHON) -m venv .venv-newest
	.venv-newest/bin/pip install --quiet .
	$(NICE) .venv-newest/bin/polefuse compile --simulator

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
	$(BIN)/pip install --quiet --editable ".[dev]"
	touch $@ .venv/installed-base

.venv/installed-base: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-compile --editable .
	touch $@
