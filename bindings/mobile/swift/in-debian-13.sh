#!/bin/sh
# Runs a command beside Debian 13's Swift, which older releases lack. The first call installs 3 GB
# in $SWIFT_ROOT. It needs root, debootstrap and bubblewrap.
set -eu
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
root=${SWIFT_ROOT:-$target/debian-13}
temporary=${TMPDIR:-/tmp}

if [ ! -L "$root/usr/bin/swiftc" ]; then
    debootstrap --variant=minbase trixie "$root" > /dev/null
    chroot "$root" apt-get -qq update
    chroot "$root" apt-get -qq install -y --no-install-recommends swiftlang libc6-dev libstdc++-14-dev > /dev/null
fi
exec bwrap --bind "$root" / --dev /dev --proc /proc \
    --bind "$temporary" "$temporary" --bind "$PWD" "$PWD" --bind "$target" "$target" "$@"
