#!/bin/sh
# Installs conda-forge's Rust and one more of its packages, unless they are there already.
# Usage: install-rust.sh FOLDER VERSION PACKAGE
set -eu
folder=$1 version=$2 package=$3

[ ! -x "$folder/bin/cargo" ] || exit 0
mkdir -p "$(dirname "$folder")"
# CI's steps take turns, since several would unpack one package into micromamba's cache at once.
flock "$(dirname "$folder")/install-rust.lock" \
    micromamba create -q -y -p "$folder" -c conda-forge "rust=$version" "$package=$version"
