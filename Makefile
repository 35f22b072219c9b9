# Each target sets up all that it needs, given Rust and Python 3.11 or later.

PYTHON ?= python3
DIST ?= dist
VENV := .venv
BIN := $(VENV)/bin
TOOLS := $(VENV)/.tools

export VIRTUAL_ENV := $(abspath $(VENV))

.PHONY: help demo test test-rust test-python matrix release-check bench overhead sessions instructions layout train journal lint format build release wheel tools clean

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "make %-14s%s\n", $$1, $$2 }' Makefile

demo: build ## Play the Kestrel Freight story (options in ARGS)
	$(BIN)/hopstep demo $(ARGS)

test: build ## Run the Rust tests and the end-to-end tests (options of tests/run.py in ARGS)
	$(BIN)/python tests/run.py --rust $(ARGS)

test-rust: build
	cargo test --workspace --locked

test-python: build
	$(BIN)/python tests/run.py $(ARGS)

matrix: ## Run all of CI, with the whole suite on every build (needs Node.js and micromamba)
	.ci/run --matrix

release-check: ## Check the profile and the debugger's cost in counts, and run the matrix
	$(PYTHON) benchmarks/train.py --check
	$(MAKE) instructions
	$(MAKE) matrix

bench: release ## Run the Kestrel benchmark (options in ARGS)
	$(BIN)/hopstep bench $(ARGS)

overhead: tools ## Compare the builds with and without the debugger (options in ARGS)
	$(BIN)/python benchmarks/overhead.py $(ARGS)

sessions: release ## Compare production beside 60 sessions with the same run undebugged (options in ARGS)
	$(BIN)/python benchmarks/sessions.py $(ARGS)

instructions: tools ## Hold the debugger's instructions, misses and inlining to their limits, with Valgrind (options in ARGS)
	$(BIN)/python benchmarks/instructions.py $(ARGS)

layout: tools ## List anew the functions that the linker puts together, with Valgrind
	$(BIN)/python benchmarks/layout.py $(ARGS)

train: tools ## Count anew the branches by which a release build is optimised
	$(BIN)/python benchmarks/train.py

journal: ## Write the journal's index from its entries
	$(PYTHON) journal/make_index.py

lint: tools ## Check formatting, lints and types
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
	cargo clippy --package hopstep-python --no-default-features --locked -- -D warnings
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

format: tools ## Format the Rust and the Python
	cargo fmt --all
	$(BIN)/ruff format

build: tools ## Install a development build in .venv
	$(BIN)/maturin develop --locked
	$(BIN)/python -m compileall -q python

release: tools ## Install an optimised build in .venv
	$(BIN)/maturin develop --locked --release
	$(BIN)/python -m compileall -q python

wheel: tools ## Build a manylinux wheel in dist/, which installs with no Rust (options of maturin in ARGS)
	$(BIN)/maturin build --locked --release --target-dir target/wheel --out $(DIST) $(ARGS)

tools: $(TOOLS)

$(TOOLS): pyproject.toml
	$(PYTHON) -m venv $(VENV)
	$(BIN)/pip install --quiet "pip>=25.1"
	$(BIN)/pip install --quiet --group dev
	touch $@

clean: ## Remove all that the other targets made
	rm -rf $(VENV) target dist python/hopstep/*.so
