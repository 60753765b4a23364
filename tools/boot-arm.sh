#!/bin/sh
# Boots an ARM kernel under emulation, runs one aarch64 program on it, and fails if that does.
# It serves as a cargo runner, to test on 16 KB pages, which qemu-user gets wrong:
#
#   tools/boot-arm.sh linux-image-VERSION-arm64-16k.deb busybox-static_arm64.deb PROGRAM [ARGUMENTS]
#
# Both packages are Debian 13's. It needs qemu-system-arm, cpio and libc6-arm64-cross.
set -eu
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
dpkg --fsys-tarfile "$1" | tar -x -C "$work" ./boot
dpkg -x "$2" "$work/root"
cp "$3" "$work/root/program"
shift 3
cd "$work/root"
mkdir dev lib proc tmp
cp -P /usr/aarch64-linux-gnu/lib/*.so.* lib
cat > init <<END
#!/usr/bin/busybox sh
/usr/bin/busybox --install -s /usr/bin; export PATH=/usr/bin
mount -t proc proc /proc; mount -t devtmpfs dev /dev; mount -t tmpfs tmp /tmp; ip link set lo up
grep -m1 KernelPageSize /proc/self/smaps
/program $*
echo "exit status \$?"
poweroff -f
END
chmod +x init
find . | cpio --quiet -o -H newc > ../initrd
qemu-system-aarch64 -machine virt -cpu cortex-a76 -smp 4 -m 2G -nic none -nographic -no-reboot \
    -kernel ../boot/vmlinuz-* -initrd ../initrd -append 'quiet panic=-1' < /dev/null | tee ../console
grep -q 'exit status 0' ../console
