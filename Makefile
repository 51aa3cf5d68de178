PYTHON ?= python3
BIN := .venv/bin
# pytest's "-n auto" ignores the CPU affinity, and starts a worker for each core of the machine.
CORE_COUNT = $(shell $(PYTHON) -c "import os; print(len(os.sched_getaffinity(0)))")
# A test cluster gets four cores to itself.
CLUSTER_COUNT = $(shell echo $$(($(CORE_COUNT) / 4)))

.PHONY: run test lint kernels install

run: install
	$(BIN)/polefuse run $(SCENARIO)

# The BLAS threads of concurrent test workers would spin while they wait for each other.
test: export OPENBLAS_NUM_THREADS = 1
test: kernels
	$(BIN)/pytest -q -n $(CORE_COUNT) --maxprocesses 16 -m "not processes"
	$(BIN)/pytest -q -n $(CLUSTER_COUNT) --dist loadfile -m processes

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
