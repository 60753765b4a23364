#!/usr/bin/env bash
# A shift change on three nodes, of which one falls to a quarter of its speed. See docs/fleet.md.
# Usage: slow-node.sh CELLSYNC. It needs six cores and four minutes. FLAGS go to `fleet load`.
set -euo pipefail

cellsync=$1
slow_at_s=15 settled_at_s=55 stop_at_s=150
folder=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$folder"' EXIT

# Each node has one of the first three cores to itself.
# shellcheck disable=SC2086
timeout 380 "$cellsync" fleet load --bucket --nodes 3 --node-cores 3 --regions 24 \
  --clients "${CLIENTS:-2000}" --captures 15000 --vectors 300 --changes 0 --stop-at-s $stop_at_s \
  --tablets 1 --cores 1 --memory-mb 0 --crashes 0 --queries 20 --searches-per-s 1 \
  --dir "$folder/fleet" --json "$folder/results.json" ${FLAGS:-} >"$folder/log" 2>&1 &
load=$!
until grep -qs 'light clients reconnect' "$folder/log"; do
  kill -0 $load || { cat "$folder/log"; exit 1; }
  sleep 0.2
done

sleep $slow_at_s
core=$(python3 -c 'import os; print(sorted(os.sched_getaffinity(0))[1])')
for _ in 1 2 3; do
  timeout $((stop_at_s - slow_at_s)) taskset -c "$core" bash -c 'while :; do :; done' &
done
wait $load || true
cat "$folder/log"

python3 - "$folder" $slow_at_s $settled_at_s $stop_at_s <<'PYTHON'
import json
import re
import sys
from pathlib import Path

folder, (slow_at, settled_at, stop_at) = Path(sys.argv[1]), map(int, sys.argv[2:])
results, log = json.loads((folder / "results.json").read_text()), (folder / "log").read_text()
seconds = results["results"]["load"]["seconds"]
early, settled = seconds[slow_at:settled_at], seconds[settled_at:stop_at]
# The report's own share of the links, which allows for their cuts, scaled to these seconds.
share = float(re.search(r"confirmed at the peak: ([\d.]+)%", log)[1])
mean_bytes = lambda span: sum(it["bytes"] for it in span) / len(span)
links = share * mean_bytes(settled) / mean_bytes(seconds[10:-1])
stall = lambda span: max(it["longest_stall"]["secs"] + it["longest_stall"]["nanos"] / 1e9 for it in span)
print(
    f"from {settled_at - slow_at} s after a node slows: {links:.1f}% of the links, "
    f"longest stall {stall(seconds[settled_at:]):.1f} s, {sum(it['refused'] for it in settled)} refusals; "
    f"before that {stall(early):.1f} s; the checker {re.search(r'the checker: (.*)', log)[1]}"
)
PYTHON
