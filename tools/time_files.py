"""Times each call about files, through Python, C, HTTP and the CLI, on a real cloud.

It needs `cellsync` on the PATH and the Python package, and prints a table of p50 / p99. Run it as
`python -m tools.time_files LIBRARY`, with the path of `libcellsync_c.so`. C adds nothing to Rust.
"""

import argparse
import ctypes
import json
import os
import tempfile
from datetime import timedelta
from functools import partial
from pathlib import Path

import cellsync
from cellsync.cloud import Cloud

from .time_calls import KEY, Connection, run, server, stage, timed

TABLET_SIZES = {"4 KB": (4_000, 100), "256 KiB": (256 << 10, 50)}
"""The bytes in a file, and how many such files are timed."""
OFFICE_SIZES = {"4 KB": (4_000, 30), "32 MiB": (32 << 20, 3)}
MANY = 2000


def make(size: int, count: int) -> list[bytes]:
    return [os.urandom(size) for _ in range(count)]


def request(line: str, body: bytes = b"") -> bytes:
    headers = f"Host: any\r\nAuthorization: Bearer {KEY}\r\nContent-Length: {len(body)}"
    return f"{line} HTTP/1.1\r\n{headers}\r\n\r\n".encode() + body


def through_http(url: str, route: str, label: str, files: list[bytes]) -> None:
    send = Connection(url).send
    answers = timed(f"put, {label}", "HTTP", send, [request(f"POST {route}", it) for it in files])
    gets = [request(f"GET {route}/{json.loads(answer)['name']}") for answer in answers]
    timed(f"get, {label}", "HTTP", send, gets)


def through_c(path: Path, folder: Path, token: str) -> None:
    library, device, size_t = ctypes.CDLL(str(path)), ctypes.c_void_p(), ctypes.c_size_t

    def call(name: str, *arguments: object) -> None:
        if getattr(library, f"cellsync_{name}")(*arguments, None):
            raise RuntimeError(f"{name} failed")

    def get(name: str) -> None:
        data, length = ctypes.c_void_p(), size_t()
        call("file", device, name.encode(), ctypes.byref(data), ctypes.byref(length))
        library.cellsync_file_free(data, length)

    call(
        "open",
        bytes(folder),
        json.dumps({"token": token}).encode(),
        None,
        None,
        ctypes.byref(device),
    )
    for label, size in TABLET_SIZES.items():
        files = make(*size)
        timed(
            f"tablet: put, {label}",
            "C",
            lambda it: call("put_file", device, it, size_t(len(it))),
            files,
        )
        timed(f"tablet: get, {label}", "C", get, [cellsync.file_name(it) for it in files])
    library.cellsync_device_free(device)


def on_tablets(cloud: Cloud, folder: Path) -> None:
    def tablet(name: str) -> cellsync.Device:
        token = cloud.enroll(name, "r")
        return cellsync.Device.open(folder / name, cloud=cloud.url, token=token, auto_sync=False)

    with tablet("sender") as sender, tablet("reader") as reader:
        for label, size in TABLET_SIZES.items():
            names = timed(f"tablet: put, {label}", "Python", sender.put_file, make(*size))
            timed(f"tablet: get, {label}", "Python", sender.file, names)
            with stage(f"tablet: send {len(names)} of {label}", "Python"):
                sender.sync(files=True)
            with stage(f"office: share {len(names)} of {label}", "Python"):
                cloud.share_files("r", names)
            timed("tablet: want one", "Python", reader.want_files, names)
            with stage(f"tablet: fetch {len(names)} of {label}", "Python"):
                reader.sync(files=True)
        manual = cloud.put_file("r", os.urandom(32 << 20))
        reader.want_files(manual)
        with stage("tablet: fetch 32 MiB", "Python"):
            reader.sync(files=True)
        timed("tablet: get, 32 MiB", "Python", reader.file, [manual] * 5)
        with stage("tablet: want 10,000", "Python"):
            reader.want_files([cellsync.file_name(it) for it in make(16, 10_000)])


def in_office(cloud: Cloud, folder: Path) -> None:
    for label, size in OFFICE_SIZES.items():
        names = timed(f"office: put, {label}", "Python", partial(cloud.put_file, "r"), make(*size))
        timed(f"office: get, {label}", "Python", partial(cloud.file, "r"), names)
        through_http(cloud.url, "/v1/regions/r/files", f"{label}, office", make(*size))
        command, path = partial(run, "files"), folder / "file"
        path.write_bytes(os.urandom(size[0]))
        timed(f"office: put, {label}", "CLI", partial(command, "put", "--region", "r"), [path] * 3)
        timed(
            f"office: get, {label}",
            "CLI",
            partial(command, "get", "--region", "r", names[0]),
            [path] * 3,
        )
    paths = [folder / f"{number}.jpg" for number in range(MANY)]
    for path in paths:
        path.write_bytes(os.urandom(4000))
    with stage(f"office: put {MANY:,} of 4 KB", "CLI"):
        run("files", "put", "--region", "r", *paths)
    with stage("office: list them", "CLI"):
        run("files", "list", "--region", "r")
    with stage("office: list them", "Python"):
        names = [one.name for one in cloud.files("r")]
    with stage("office: delete 1,000 by name", "Python"):
        cloud.delete_files("r", names[:1000])
    with stage("office: delete the rest by age", "Python"):
        cloud.delete_files("r", older_than=timedelta(0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("library", type=Path)
    library = parser.parse_args().library
    os.environ["CELLSYNC_ADMIN_KEY"] = os.environ["CELLSYNC_LOCAL_KEY"] = KEY
    with (
        tempfile.TemporaryDirectory() as name,
        server("cluster", "--dir", f"{name}/cloud", "--nodes", "1") as url,
    ):
        os.environ["CELLSYNC_URL"] = url
        cloud, folder = Cloud(), Path(name)
        cloud.set_collection(384)
        cloud.set_region("r", "hold")
        on_tablets(cloud, folder)
        through_c(library, folder / "c", cloud.enroll("c", "r"))
        os.environ["CELLSYNC_TOKEN"] = cloud.enroll("http", "r")
        with server("device", "--dir", folder / "http", "--listen", "127.0.0.1:0") as local:
            for label, size in TABLET_SIZES.items():
                through_http(local, "/v1/files", f"{label}, tablet", make(*size))
        in_office(cloud, folder)


if __name__ == "__main__":
    main()
