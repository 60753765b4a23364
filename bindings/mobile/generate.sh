#!/bin/sh
# Builds the library for this machine, and writes its Kotlin and Swift sources to target/bindings.
set -eu
cd "$(dirname "$0")/../.."
target=${CARGO_TARGET_DIR:-target}

cargo build --release --locked -p cellsync-mobile
library=$target/release/libcellsync_mobile.$([ "$(uname)" = Darwin ] && echo dylib || echo so)
for language in kotlin swift; do
    cargo run --quiet --locked -p cellsync-mobile --features bindgen -- \
        generate --no-format --language $language --out-dir "$target/bindings/$language" "$library"
done
