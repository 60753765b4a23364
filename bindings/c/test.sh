#!/bin/sh
# Runs tests/shift.c against a real cloud: as C with the sanitizers of addresses and leaks, and as C++.
set -eu
cd "$(dirname "$0")/../.."
debug=$(realpath -m "${CARGO_TARGET_DIR:-target}")/debug

# The workspace's tests build the library and the command, so after them this builds nothing.
cargo test --locked --workspace --no-run --test header --test commands
export CELLSYNC_BIN="$debug/cellsync"

for compiler in 'cc -std=c99 -fsanitize=address' 'c++ -std=c++11 -x c++'; do
    $compiler -Wall -Wextra -Werror -pedantic -I bindings/c/include bindings/c/tests/shift.c \
        -L "$debug/deps" -Wl,-rpath,"$debug/deps" -lcellsync_c -o "$debug/shift"
    bindings/mobile/shift.sh "$debug/shift"
done
