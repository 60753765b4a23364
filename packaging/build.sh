#!/bin/bash
# Builds the packages into dist/, on Debian 12 for x86-64. docs/platforms.md lists what it needs.
# Usage: packaging/build.sh [wheel] [tablet-wheel] [deb] [image]
set -euo pipefail
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
command=$target/release/cellsync
version=$(cargo pkgid -p cellsync-cli | sed 's/.*[@#]//')
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p dist

# auditwheel refuses a wheel that needs a newer C library than its tag promises.
build_wheel() {
    local machine=$1
    [ -x "$work/venv/bin/auditwheel" ] || {
        python3 -m venv "$work/venv"
        "$work/venv/bin/pip" install --quiet auditwheel
    }
    # setuptools would otherwise pack what an earlier build has left.
    printf '[build]\nbuild_base=%s\n[egg_info]\negg_base=%s\n[bdist_wheel]\nplat_name=linux_%s\n' \
        "$work/$machine" "$work" "$machine" > "$work/setup.cfg"
    DIST_EXTRA_CONFIG=$work/setup.cfg "$work/venv/bin/pip" wheel --quiet --no-deps --wheel-dir "$work" .
    "$work/venv/bin/auditwheel" repair --patcher none --wheel-dir dist "$work"/*-linux_"$machine".whl 2> "$work/log" || { cat "$work/log"; exit 1; }
}

wheel() { build_wheel x86_64; }

tablet-wheel() (
    triple=aarch64-unknown-linux-gnu
    tools/emulated/install-rust.sh "$target/arm-rust" 1.94.0 rust-std-$triple
    export RUSTC=$target/arm-rust/bin/rustc CARGO_TARGET_DIR=$target/arm-wheel CARGO_BUILD_TARGET=$triple
    export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc CELLSYNC_NO_COMMAND=1
    build_wheel aarch64
)

install_command() {
    cargo build --release --locked -p cellsync-cli
    install -D --strip "$command" "$1/usr/bin/cellsync"
}

deb() {
    local root=$work/deb
    install_command "$root"
    install -D -m 644 packaging/cellsync.service "$root/lib/systemd/system/cellsync.service"
    install -D -m 600 packaging/node.env "$root/etc/cellsync/node.env"
    install -D -m 644 LICENSE "$root/usr/share/doc/cellsync/copyright"
    install -d -m 755 "$root/DEBIAN"
    echo /etc/cellsync/node.env > "$root/DEBIAN/conffiles"
    cat > "$root/DEBIAN/control" <<END
Package: cellsync
Version: ${version/-/\~}
Architecture: amd64
Maintainer: The cellsync project
Depends: ca-certificates, libc6 (>= 2.36), libgcc-s1
Section: database
Priority: optional
Description: offline vector search that stays in step with a central copy
 The cellsync command, and a service that runs a cloud node once it is enabled.
END
    dpkg-deb --root-owner-group -Zgzip --build "$root" dist > /dev/null
}

# The image has the command, the libraries that it loads and the system's certificates, and no shell.
image() {
    local image=$work/image:latest root=$work/bundle/rootfs user=65532
    umoci init --layout "$work/image"
    umoci new --image "$image"
    umoci unpack --image "$image" "$work/bundle"
    chmod 755 "$root"
    install_command "$root"
    cp --parents -L $(ldd "$command" | grep -o '/[^ ]*') /etc/ssl/certs/ca-certificates.crt "$root"
    install -d -o $user -g $user "$root/var/lib/cellsync"
    install -d -m 1777 "$root/tmp"
    umoci repack --image "$image" "$work/bundle"
    umoci config --image "$image" --config.entrypoint /usr/bin/cellsync --config.entrypoint cloud \
        --config.user $user:$user --config.workingdir /var/lib/cellsync --config.exposedports 7700/tcp
    umoci gc --layout "$work/image"
    tar -C "$work/image" -cf "dist/cellsync-$version-oci.tar" .
}

[ $# -gt 0 ] || set -- wheel tablet-wheel deb image
for package; do
    case $package in
        wheel | tablet-wheel | deb | image) "$package" ;;
        *) echo "there is no package $package: name wheel, tablet-wheel, deb or image" >&2; exit 2 ;;
    esac
done
ls -1 dist
