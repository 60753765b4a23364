#!/bin/sh
# Installs the last commit outside the checkout, from its git URL and from built packages, and has
# each installed copy do real work: the demo, and the Python example with its 90 MB model.
set -eu
checkout=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
git clone --quiet "$checkout" source
export CARGO_TARGET_DIR="$work/target"

# try NAME PIP_ARGUMENT: the binary is already in NAME/bin.
try() {
    python3 -m venv "$1"
    "$1/bin/pip" install --quiet "$2" -r source/examples/requirements.txt
    "$1/bin/cellsync" demo
    PATH="$work/$1/bin:$PATH" python source/examples/manual_search.py
}

cargo install --quiet --locked --root from-git --git "file://$work/source" cellsync-cli
try from-git "git+file://$work/source"

# The crates depend on each other by version, so the unpacked ones stand in for the registry's.
(cd source && cargo package --quiet --no-verify --workspace \
    --exclude cellsync-python --exclude cellsync-mobile)
mkdir crates .cargo
echo '[patch.crates-io]' > .cargo/config.toml
for crate in target/package/*.crate; do
    name=$(basename "$crate" | sed 's/-[0-9].*//')
    mkdir "crates/$name"
    tar -xzf "$crate" --strip-components 1 -C "crates/$name"
    echo "$name.path = 'crates/$name'" >> .cargo/config.toml
done
cargo install --quiet --root from-packages --path crates/cellsync-cli
rm -r .cargo

# This builds the source distribution, and then the wheel from that.
from-git/bin/pip install --quiet build
from-git/bin/python -m build --outdir dist source > build.log
try from-packages dist/*.whl
echo "every installed copy works"
