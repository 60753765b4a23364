#!/usr/bin/env bash
# Runs `cargo test` on the workspace with these arguments, and fails if their filter matches no test.
set -euo pipefail
cargo test --locked --workspace "$@" |
    awk '{ print } /^test result: ok\. [1-9]/ { has_run = 1 } END { if (!has_run) { print "no test passed"; exit 1 } }'
