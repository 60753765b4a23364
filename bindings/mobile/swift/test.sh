#!/bin/sh
# Runs Shift.swift on Linux against a real cloud. It needs swiftc 6, or else as its argument a
# command that runs another where there is one, such as in-debian-13.sh.
set -eu
cd "$(dirname "$0")/../../.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
out=$target/bindings/swift
ffi=-fmodule-map-file=$out/CellsyncFFI.modulemap

bindings/mobile/generate.sh
# The binding is a module of its own, as in an app, so that only what is public can be used.
"$@" swiftc -swift-version 6 -Xcc "$ffi" -module-name Cellsync -emit-module -emit-library -static \
    -o "$out/libCellsync.a" "$out/Cellsync.swift"
"$@" swiftc -swift-version 6 -Xcc "$ffi" -I "$out" -L "$out" -L "$target/release" \
    -lCellsync -lcellsync_mobile -Xlinker -rpath -Xlinker "$target/release" \
    -o "$out/shift" bindings/mobile/swift/Shift.swift
bindings/mobile/shift.sh "$@" "$out/shift"
