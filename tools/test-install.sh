#!/bin/sh
# Checks that one `pip install` gives both the Python package and the native command, and has them
# do real work outside the checkout: the demo, and the Python examples with their 270 MB of models.
#
# With --all, it also installs the last commit from its git URL and from built packages, with pip
# and with cargo. That takes four more release builds, so do it before a release.
set -eu
checkout=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

# try_pip NAME PIP_ARGUMENT
try_pip() {
    python3 -m venv "$1"
    "$1/bin/pip" install --quiet "$2" -r "$checkout/examples/requirements.txt"
    [ "$(head -c 4 "$1/bin/cellsync")" = "$(printf '\177ELF')" ] || { echo "pip gave no native command" >&2; exit 1; }
    "$1/bin/cellsync" demo
    for example in manual_search inspection change_the_model; do
        PATH="$work/$1/bin:$PATH" python "$checkout/examples/$example.py"
    done
}

# This reuses the checkout's release build.
try_pip from-checkout "$checkout"

git clone --quiet "$checkout" source
from-checkout/bin/pip install --quiet build
from-checkout/bin/python -m build --sdist --outdir dist source > build.log
# Preparing its metadata has cargo load the workspace, which fails if the archive lacks a crate.
from-checkout/bin/pip install --quiet --dry-run --no-deps dist/*.tar.gz
[ "${1:-}" = --all ] || exit 0

export CARGO_TARGET_DIR="$work/target"
try_pip from-git "git+file://$work/source"
try_pip from-packages dist/*.tar.gz

cargo install --quiet --locked --root cargo-from-git --git "file://$work/source" cellsync-cli
cargo-from-git/bin/cellsync demo

# The crates depend on each other by version, so the unpacked ones stand in for the registry's.
(cd source && cargo package --quiet --no-verify --workspace \
    --exclude cellsync-python --exclude cellsync-mobile --exclude cellsync-c)
mkdir crates .cargo
echo '[patch.crates-io]' > .cargo/config.toml
for crate in target/package/*.crate; do
    name=$(basename "$crate" | sed 's/-[0-9].*//')
    mkdir "crates/$name"
    tar -xzf "$crate" --strip-components 1 -C "crates/$name"
    echo "$name.path = 'crates/$name'" >> .cargo/config.toml
done
cargo install --quiet --root cargo-from-packages --path crates/cellsync-cli
cargo-from-packages/bin/cellsync demo
echo "every installed copy works"
