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

# UniFFI frees an object only after its calls have returned, and has no hook for closing one. So
# `close` and `use` would leave a sync running, and the folder in use. And a call after that would throw
# an exception that is not cellsync's, as would a string with half of an emoji.
# Nor does it check that an argument is still open, so only the collector may free a `Cancellation`.
kotlin=$(find "$target/bindings/kotlin" -name '*.kt')
awk '/^open class / { is_device = /^open class Device:/; is_cancellation = /^open class Cancellation:/ }
    is_cancellation && sub(/this.wasDestroyed.compareAndSet\(false, true\)/, "false") { patched++ }
    is_device && sub(/IllegalStateException.*already been destroyed"\)/, "CellsyncException.Closed(\"the device is closed\")") {
        patched++
    }
    /^ *encode\(CharBuffer.wrap\(value\)\)$/ {
        $0 = "try {" $0 "} catch (_: CharacterCodingException) {"
        $0 = $0 " throw CellsyncException.Invalid(\"a string has half of a surrogate pair\") }"
        patched++
    }
    { print }
    is_device && /wasDestroyed.compareAndSet/ {
        print "            if (this.handle != 0L) this.shutDown()"
        patched++
    }
    END { if (patched != 4) { print "the generated Kotlin has changed" > "/dev/stderr"; exit 1 } }
' "$kotlin" > "$target/bindings/patched"
mv "$target/bindings/patched" "$kotlin"
