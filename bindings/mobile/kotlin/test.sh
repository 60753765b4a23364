#!/bin/sh
# Runs Shift.kt on the JVM against a real cloud.
# It needs kotlinc (1.9 or later), java, and JNA (5.12 or later) at $JNA_JAR.
set -eu
cd "$(dirname "$0")/../../.."
target=${CARGO_TARGET_DIR:-target}
jna=${JNA_JAR:-/usr/share/java/jna.jar}
jar=$target/bindings/shift.jar

bindings/mobile/generate.sh
kotlinc -nowarn -cp "$jna" -include-runtime -d "$jar" \
    "$target/bindings/kotlin" bindings/mobile/kotlin/Shift.kt
bindings/mobile/shift.sh java -Djna.library.path="$target/release" -cp "$jar:$jna" ShiftKt
