#!/bin/sh
# Runs the device's crates on emulated ARM cores, without and with the dot product instructions.
# It needs micromamba, and Debian's qemu-user, gcc-aarch64-linux-gnu and libc6-dev-arm64-cross.
set -eu
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
triple=aarch64-unknown-linux-gnu

# This is also the oldest Rust that the device supports.
rust=$target/arm-rust
tools/emulated/install-rust.sh "$rust" 1.94.0 rust-std-$triple

export RUSTC="$rust/bin/rustc" RUSTDOC="$rust/bin/rustdoc" CARGO_TARGET_DIR="$target/arm"
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER="qemu-aarch64 -L /usr/aarch64-linux-gnu"
run() { cargo test --locked --target $triple "$@"; }

# The recall sweeps and a test of 4,096 dimensions would take half an hour here. They are left out, since
# the kernels' tests hold NEON to the scalar reference and the codec's show that codes and scores have the same bits.
# So are the tests that start their own program again, which the host can't run without the emulator,
# and those of a device's whole process, whose deadlines are for real cores.
test_core() {
    export QEMU_CPU="$1"
    run -p cellsync-host -p cellsync-kernels -p cellsync-codec -p cellsync-replica -p cellsync --lib --tests -- \
        --skip encoding:: --skip crowds:: --skip a_fault_in_another_mapping --skip a_forked_worker --skip a_crash_reporter \
        --skip what_an_app_prints --skip more_scattered_bad_pages --skip process:: --skip captures_that_fit_neither \
        --skip marks_of_missing_values --skip ordinary_data_takes --skip float32_cannot_rank --skip that_upserts_fill
    run -p cellsync-index --test search -- any_k asking_for_everything flipped_bits
}

# Cargo holds its lock only while it builds, so the two cores' tests run side by side.
test_core cortex-a53 > "$target/arm-a53.log" 2>&1 &
a53=$!
test_core cortex-a76 > "$target/arm-a76.log" 2>&1 &
a76=$!
status=0
wait $a53 || status=$?
wait $a76 || status=$?
cat "$target/arm-a53.log" "$target/arm-a76.log"
exit $status
