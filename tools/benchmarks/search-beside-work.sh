#!/bin/bash
# A tablet's searches beside a first download, a newer bundle and a move. It needs 8 cores, the right
# to make a cgroup, and 8 GB under TMPDIR, on a disk.
#
#   tools/benchmarks/search-beside-work.sh CELLSYNC_UNDER_TEST
#
# The tablet is half the full size. VECTORS=2000000 MEMORY_MB=1000 gives a full one.
set -eu
exec python3 "$(dirname "$0")/search_beside_work.py" "$1" "${VECTORS:-1000000}" "${MEMORY_MB:-540}"
