#!/bin/sh
# Runs each test of a program for Windows in a process of its own, the ignored ones too.
# Wine 8's heap has one lock, so tests that share a process take tens of times as long.
# Usage: wine-tests.sh PROGRAM [FILTER...]
set -eu
program=$1
shift

tests=$(wine "$program" --list --format terse "$@")
echo "$tests" | sed -n 's/: test$//p' | xargs --no-run-if-empty --max-args 1 --max-procs 8 sh -c '
    if log=$(wine "$0" --exact --include-ignored "$1" 2>&1) && echo "$log" | grep -q " 1 passed"; then
        echo "test $1 ... ok"
    else
        printf "test %s ... FAILED\n%s\n" "$1" "$log"
        exit 1
    fi' "$program"
