#!/bin/sh
# Installs conda-forge's Rust and one more of its packages, unless they are there already.
# Usage: install-rust.sh FOLDER VERSION PACKAGE
set -eu
folder=$1 version=$2 package=$3

mkdir -p "$(dirname "$folder")"
# CI's steps take turns, since they share micromamba's cache, and some share a folder.
exec 9> "$(dirname "$folder")/install-rust.lock"
flock 9
[ -x "$folder/bin/cargo" ] || micromamba create -q -y -p "$folder" -c conda-forge "rust=$version" "$package=$version"
