#!/bin/sh
# Installs the Python package in a virtual environment under target/, then lints all the Python
# and runs the tests against a release build of the binary. The example downloads a 90 MB model.
# With --installed first, it takes the environment as install-python.sh has left it.
set -eu
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
PATH=$target/venv/bin:$target/release:$PATH

if [ "${1-}" = --installed ]; then shift; else tools/install-python.sh; fi

ruff format --check --quiet .
ruff check --quiet .
mypy
python -m mypy.stubtest cellsync._native
pytest --quiet "$@"
