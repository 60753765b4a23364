#!/usr/bin/env bash
# Times a full tablet's searches after a boot, under 1,000 MB and at 600 reads a second.
# Usage: boot.sh CELLSYNC. It needs four cores, the right to make cgroups, and 6 GB of disk in TMPDIR.
exec python3 "$(dirname "$0")/boot.py" "$1"
