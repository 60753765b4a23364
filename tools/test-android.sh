#!/bin/sh
# Builds the device for Android, and runs the host's tests and a sync with kills under QEMU.
# With no NDK, it is linked to glibc through emulated/bionic.c.
# It needs micromamba, and Debian's qemu-user, gcc-aarch64-linux-gnu and libc6-dev-arm64-cross.
set -eu
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
triple=aarch64-linux-android
rust=$target/android-rust
out=$target/android
gnu=aarch64-linux-gnu
qemu="qemu-aarch64 -cpu cortex-a76 -L /usr/$gnu"

# The newest Android library on conda-forge, which is a release behind our oldest supported Rust.
tools/emulated/install-rust.sh "$rust" 1.93.1 rust-std-$triple

# Rust links two of Android's libraries by name, so linker scripts stand in for them.
mkdir -p "$out/shim"
echo 'INPUT(-lgcc_s)' > "$out/shim/libunwind.so"
echo 'INPUT(-lc)' > "$out/shim/liblog.so"
$gnu-gcc -Wall -Werror -O1 -fPIC -c tools/emulated/bionic.c -o "$out/shim/bionic.o"
wraps=$($gnu-nm "$out/shim/bionic.o" | sed -n 's/.* T __wrap_/,--wrap=/p' | tr -d '\n')

export CC_aarch64_linux_android=$gnu-gcc AR_aarch64_linux_android=$gnu-ar CFLAGS_aarch64_linux_android=-D_GNU_SOURCE
export CARGO_TARGET_AARCH64_LINUX_ANDROID_LINKER=$gnu-gcc CARGO_TARGET_AARCH64_LINUX_ANDROID_RUNNER="$qemu"
export CARGO_TARGET_AARCH64_LINUX_ANDROID_RUSTFLAGS="-L$out/shim -Clink-arg=$out/shim/bionic.o -Clink-arg=-Wl$wraps"
# The default on Android is /data/local/tmp.
export TMPDIR="${TMPDIR:-/tmp}"

# Every call names the same packages, so that their dependencies are built once.
android_cargo() {
    action=$1
    shift
    PATH=$rust/bin:$PATH cargo "$action" --locked --ignore-rust-version --target $triple --target-dir "$out" \
        --config tools/emulated/profile.toml --profile emulated \
        -p cellsync-host -p cellsync-device-cli -p cellsync-mobile "$@"
}
android_cargo build --lib --bins --tests

# Every segment of the Kotlin binding's library must be aligned for devices with 16 KB pages.
alignments=$($gnu-readelf --segments --wide "$out/$triple/emulated/libcellsync_mobile.so" |
    awk '$1 == "LOAD" { print $NF }' | sort -u)
[ "$alignments" = 0x4000 ] || { echo "the library is aligned to $alignments" >&2; exit 1; }

# These tests start their own program again, which the host can't run without the emulator.
android_cargo test --tests -- --skip a_fault_in_another_mapping --skip a_forked_worker --skip what_an_app_prints \
    --skip more_scattered_bad_pages
CELLSYNC_OTHER_DEVICE="$qemu $out/$triple/emulated/cellsync-device" \
    tools/test-some.sh --test commands -- --ignored other_systems
