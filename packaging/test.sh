#!/bin/bash
# Installs each package in dist/ outside the checkout, and runs it. It needs root and micromamba.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
dist=$here/../dist
work=$(mktemp -d)
node=
trap '[ -z "$node" ] || { kill "$node"; wait "$node"; }; rm -rf "$work"' EXIT
cd "$work"

# The image's node serves the wheels' tablets.
mkdir image
tar -C image -xf "$dist"/cellsync-*-oci.tar
umoci unpack --image image:latest bundle
setting() { jq -r "$1" bundle/config.json; }
export CELLSYNC_ADMIN_KEY=a-key-for-the-test-of-the-packages
mkfifo url
unshare --root bundle/rootfs --wd "$(setting .process.cwd)" --setuid "$(setting .process.user.uid)" \
    --setgid "$(setting .process.user.gid)" $(setting '.process.args[]') --listen 127.0.0.1:0 > url &
node=$!
exec 3< url
read -r CELLSYNC_URL <&3
export CELLSYNC_URL

python3 -m venv x86
x86/bin/pip install --quiet "$dist"/cellsync-*manylinux*_x86_64.whl
x86/bin/python "$here/sync_and_search.py"
x86/bin/cellsync status

micromamba create -q -y --platform linux-aarch64 -p "$work/arm" -c conda-forge python=3.11
x86/bin/pip install --quiet --target arm-packages --python-version 3.11 --only-binary :all: \
    --platform manylinux_2_28_aarch64 --platform manylinux_2_34_aarch64 "$dist"/cellsync-*manylinux*_aarch64.whl
[ ! -e arm-packages/bin/cellsync ] || { echo "the tablet's wheel has the command" >&2; exit 1; }
PYTHONPATH=arm-packages qemu-aarch64 -cpu cortex-a53 -L /usr/aarch64-linux-gnu arm/bin/python3.11 "$here/sync_and_search.py"

dpkg --install "$dist"/cellsync_*.deb > /dev/null
status=0
systemd-analyze verify /lib/systemd/system/cellsync.service && /usr/bin/cellsync demo || status=$?
dpkg --purge cellsync > /dev/null
exit $status
