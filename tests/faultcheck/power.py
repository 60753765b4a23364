"""A loop disk of our own, whose power can be cut. It needs root."""

import fcntl
import os
import struct
import subprocess

SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


class Disk:
    def __init__(self, path, options="data=ordered", size="600M"):
        self.path, self.image, self.options = path, path.with_name(path.name + ".image"), options
        path.mkdir()
        run("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", self.image, size)
        self.mount()

    def mount(self):
        run("mount", "-o", f"loop,noinit_itable,{self.options}", self.image, self.path)

    def flush(self):
        run("sync", "-f", self.path)

    def cut(self):
        """All that is not flushed is lost. End the disk's users, and then call `boot`."""
        fd = os.open(self.path, os.O_RDONLY)
        try:
            if os.fstat(fd).st_dev == self.image.stat().st_dev:
                raise RuntimeError("the loop disk isn't mounted")
            fcntl.ioctl(fd, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        finally:
            os.close(fd)

    def boot(self):
        for _ in range(50):  # another thread's fork may hold a file for a moment
            if not subprocess.run(["umount", self.path], capture_output=True).returncode:
                return self.mount()
        raise RuntimeError("the disk is busy")

    def close(self):
        subprocess.run(["umount", "-l", self.path], capture_output=True)
        self.image.unlink(missing_ok=True)
