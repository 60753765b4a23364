#!/bin/sh
# Type-checks the mobile crate, and all that it links, for Android. Nothing is linked or run.
# It needs micromamba, and Debian's gcc-aarch64-linux-gnu and libc6-dev-arm64-cross.
set -eu
cd "$(dirname "$0")/../.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
rust=$target/android-rust
# The newest Android library on conda-forge, which is a release behind our oldest supported Rust.
version=1.93.1

[ -x "$rust/bin/cargo" ] ||
    micromamba create -q -y -p "$rust" -c conda-forge rust=$version rust-std-aarch64-linux-android=$version

# Build scripts compile their C even for a check. Any compiler for the same processor will do.
CC_aarch64_linux_android=aarch64-linux-gnu-gcc AR_aarch64_linux_android=aarch64-linux-gnu-ar \
    CFLAGS_aarch64_linux_android="-O0 -D_GNU_SOURCE" \
    RUSTC=$rust/bin/rustc "$rust/bin/cargo" check --locked \
    --ignore-rust-version --target aarch64-linux-android --target-dir "$target/android" -p cellsync-mobile
