#!/bin/sh
# Type-checks the one crate that calls the operating system, for iOS. It needs micromamba.
# The crates above it compile C, which takes Apple's headers.
set -eu
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
triple=aarch64-apple-ios
rust=$target/ios-rust

tools/emulated/install-rust.sh "$rust" 1.94.0 rust-std-$triple
PATH=$rust/bin:$PATH cargo clippy --locked --target $triple --target-dir "$target/ios" \
    -p cellsync-host -- -D warnings
