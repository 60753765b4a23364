#!/bin/sh
# Runs the device's crates on emulated ARM cores, without and with the dot product instructions.
# It needs micromamba, and Debian's qemu-user, gcc-aarch64-linux-gnu and libc6-dev-arm64-cross.
set -eu
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
triple=aarch64-unknown-linux-gnu

# This is also the oldest Rust that the device supports.
rust=$target/arm-rust
[ -d "$rust" ] || micromamba create -q -y -p "$rust" -c conda-forge rust=1.94.0 rust-std-$triple=1.94.0

export RUSTC="$rust/bin/rustc" RUSTDOC="$rust/bin/rustdoc" CARGO_TARGET_DIR="$target/arm"
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER="qemu-aarch64 -L /usr/aarch64-linux-gnu"
packages="-p cellsync-kernels -p cellsync-codec -p cellsync-index -p cellsync-replica -p cellsync"

# shellcheck disable=SC2086
for QEMU_CPU in cortex-a53 cortex-a76; do
    export QEMU_CPU
    # The recall sweeps take many minutes here, and `format` shows that ARM's codes are the same bits.
    cargo test --locked --target $triple --lib --tests $packages -- --skip encoding::
done
