#!/bin/bash
# The searches of a full tablet's shift change, at 5 Mbps. It needs 8 cores, and 6 GB under TMPDIR, on a disk.
#
#   tools/benchmarks/shift-change.sh CELLSYNC_UNDER_TEST
#
# VECTORS and MEMORY_MB give a smaller tablet.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
verdict=passed
"$1" fleet --preset short --idle-s 2 --kbps 5000 --queries 300 --vectors "${VECTORS:-2000000}" \
    --memory-mb "${MEMORY_MB:-1000}" --dir "$work/run" >"$work/report" 2>&1 || verdict=FAILED
cat "$work/report"

python3 - "$work/report" "$verdict" <<'PY'
import re, sys

text = open(sys.argv[1]).read().replace(",", "")
count, p50, p99, _, worst, recall = re.search(r"search whole shift change(.*)", text)[1].split()
pages = re.search(r"most pages read by a search.* (\d+)", text)
print(
    f"{count} searches: p50 {int(p50) / 1e3:.2f} ms, p99 {int(p99) / 1e3:.2f}, "
    f"the slowest {int(worst) / 1e3:.1f}; most pages {pages[1] if pages else 'not counted'}; "
    f"recall {recall}; the checker {sys.argv[2]}"
)
PY
