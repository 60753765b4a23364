#!/bin/sh
# Installs the Python package in a virtual environment under target/, then lints all the Python
# and runs the tests against a release build of the binary. The example downloads a 90 MB model.
set -eu
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
PATH=$target/venv/bin:$target/release:$PATH

cargo build --release --locked -p cellsync-cli
python3 -m venv "$target/venv"
pip install --quiet . cbor2 matplotlib mypy pandas pyarrow pytest ruff -r examples/requirements.txt

ruff format --check --quiet .
ruff check --quiet .
mypy
python -m mypy.stubtest cellsync._native
pytest --quiet "$@"
