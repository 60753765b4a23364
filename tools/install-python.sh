#!/bin/sh
# Installs the Python package, and all that its tests need, in a virtual environment under target/.
set -eu
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")

cargo build --release --locked -p cellsync-cli
python3 -m venv "$target/venv"
"$target/venv/bin/pip" install --quiet . blake3 cbor2 matplotlib mypy pandas pyarrow pytest ruff \
    -r examples/requirements.txt
