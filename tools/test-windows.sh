#!/bin/sh
# Builds the device for Windows, and runs its tests and a sync with kills under Wine.
# It needs micromamba, and Debian's wine, wine64, gcc-mingw-w64-x86-64-win32 and nasm.
set -eu
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
triple=x86_64-pc-windows-gnu
rust=$target/windows-rust
out=$target/windows

# conda-forge has no standard library for this target. Cargo builds all of it but two start-up files.
tools/emulated/install-rust.sh "$rust" 1.94.0 rust-src
libraries=$rust/lib/rustlib/$triple/lib
mkdir -p "$libraries" "$out/wine"
for name in rsbegin rsend; do
    RUSTC_BOOTSTRAP=1 "$rust/bin/rustc" --target $triple --emit=obj -o "$libraries/$name.o" \
        "$rust/lib/rustlib/src/rust/library/rtstartup/$name.rs"
done

# Every call names the same packages, so that their dependencies are built once.
windows_cargo() {
    action=$1
    shift
    PATH=$rust/bin:$PATH RUSTC_BOOTSTRAP=1 cargo "$action" --locked --target $triple --target-dir "$out" \
        --config tools/emulated/profile.toml --config tools/emulated/std.toml --profile emulated \
        -p cellsync-host -p cellsync-kernels -p cellsync-codec -p cellsync -p cellsync-device-cli "$@"
}
windows_cargo build --bins --tests

x86_64-w64-mingw32-gcc -shared tools/emulated/process_prng.c -o "$out/bcryptprimitives.dll"
# The overrides keep Wine from fetching Mono and Gecko, and from starting a debugger at a crash.
export WINEPREFIX="$out/wine" WINEPATH="Z:$out" WINEDEBUG=-all WINEDLLOVERRIDES=mscoree,mshtml,winedbg.exe=
export CARGO_TARGET_X86_64_PC_WINDOWS_GNU_RUNNER="$PWD/tools/emulated/wine-tests.sh"
# One server for this prefix lasts through all the tests, or each start would boot Wine again.
wineserver --persistent
trap 'wineserver --kill' EXIT
wine wineboot --init

# The codec's sweeps of recall are slow, and its other tests show that it gives the same bits.
# So is the sweep of the planes' risk over every width, whose tables another test compares.
windows_cargo test --tests --no-fail-fast -- --skip encoding:: --skip crowds:: --skip at_every_width
CELLSYNC_OTHER_DEVICE="wine $out/$triple/emulated/cellsync-device.exe" \
    tools/test-some.sh --test commands -- --ignored other_systems
