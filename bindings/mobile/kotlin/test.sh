#!/bin/sh
# Runs Shift.kt on the JVM against a real cloud, and checks that its capture arrives.
# It needs kotlinc (1.9 or later), java, and JNA (5.12 or later) at $JNA_JAR.
set -eu
cd "$(dirname "$0")/../../.."
target=${CARGO_TARGET_DIR:-target}
jna=${JNA_JAR:-/usr/share/java/jna.jar}
cellsync=$target/release/cellsync
work=$(mktemp -d)

bindings/mobile/generate.sh
cargo build --release --locked -p cellsync-cli
kotlinc -nowarn -cp "$jna" -include-runtime -d "$work/shift.jar" \
    "$target/bindings/kotlin" bindings/mobile/kotlin/Shift.kt

mkfifo "$work/urls"
"$cellsync" cluster --dir "$work/cloud" --nodes 1 > "$work/urls" &
trap 'kill $!; wait; rm -rf "$work"' EXIT
read -r CELLSYNC_URL < "$work/urls"
CELLSYNC_ADMIN_KEY=${CELLSYNC_ADMIN_KEY:-$(cat "$work/cloud/admin.key")}
export CELLSYNC_URL CELLSYNC_ADMIN_KEY

printf '%s\n' '{"id": "valve", "vector": [1, 0, 0]}' '{"id": "pump", "vector": [0, 1, 0]}' \
    > "$work/plant.jsonl"
"$cellsync" import --region plant "$work/plant.jsonl"
CELLSYNC_TOKEN=$("$cellsync" enroll tablet --region plant) \
    java -Djna.library.path="$target/release" -cp "$work/shift.jar:$jna" ShiftKt "$work/tablet"
"$cellsync" export --region plant "$work/export.jsonl"
grep -F '"id":"tablet/leak","vector":[0.1,0.2,0.9]' "$work/export.jsonl"
