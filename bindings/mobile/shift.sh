#!/bin/sh
# Runs a tablet's program against a real cloud, and checks that its capture arrives.
# The arguments are the program's command, to which the tablet's folder is added.
# CELLSYNC_BIN may name a `cellsync` command that is already built.
set -eu
cd "$(dirname "$0")/../.."
[ -n "${CELLSYNC_BIN:-}" ] || cargo build --release --locked -p cellsync-cli
cellsync=${CELLSYNC_BIN:-${CARGO_TARGET_DIR:-target}/release/cellsync}
work=$(mktemp -d)

export CELLSYNC_ADMIN_KEY="key-of-$work"
mkfifo "$work/urls"
"$cellsync" cluster --dir "$work/cloud" --nodes 1 > "$work/urls" &
trap 'kill $!; wait; rm -rf "$work"' EXIT
read -r CELLSYNC_URL < "$work/urls"
export CELLSYNC_URL
"$cellsync" collection --captures share > /dev/null

printf '%s\n' '{"id": "valve", "vector": [1, 0, 0]}' '{"id": "pump", "vector": [0, 1, 0]}' \
    > "$work/plant.jsonl"
"$cellsync" import --region plant "$work/plant.jsonl"
export CELLSYNC_TEST_BUNDLE="$work/plant.bundle"
"$cellsync" bundle --region plant "$CELLSYNC_TEST_BUNDLE"
CELLSYNC_TOKEN=$("$cellsync" enroll tablet --region plant) "$@" "$work/tablet"
"$cellsync" export --region plant "$work/export.jsonl"
grep -F '"id":"tablet/leak","vector":[0.1,0.2,0.9]' "$work/export.jsonl"
# Each program saves the file "abc".
"$cellsync" files get --region plant \
    6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85 "$work/photo"
[ "$(cat "$work/photo")" = abc ]
