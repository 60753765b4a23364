"""The back office's calls, against a real cloud."""

import http.server
import multiprocessing
import socket
import socketserver
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import pytest
from numpy.typing import NDArray

import cellsync
from cellsync.cloud import Cloud

Floats = NDArray[np.float32]


@pytest.fixture
def cutting_proxy(cloud: Cloud) -> Iterator[Cloud]:
    """A client whose replies all end, as if whole, after 2,000 bytes."""
    node = urlsplit(cloud.url)

    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            head = b"".join(iter(self.rfile.readline, b"\r\n"))
            with socket.create_connection((node.hostname, node.port or 0)) as upstream:
                upstream.sendall(head.replace(b"HTTP/1.1", b"HTTP/1.0", 1) + b"\r\n")
                with upstream.makefile("rb") as reply:
                    self.wfile.write(reply.read(2000))

    with socketserver.TCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield Cloud(f"http://127.0.0.1:{server.server_address[1]}")
        server.shutdown()


@pytest.mark.parametrize("limit", [1, 3, 1000])
def test_a_job_that_passes_no_cursor_promotes_just_the_captures_that_it_chose(
    cloud: Cloud, tmp_path: Path, vectors: Floats, limit: int
) -> None:
    cloud.set_collection(16)
    cloud.set_default_captures("hold")
    token = cloud.enroll("t", "north")
    with cellsync.Device.open(tmp_path / "t", cloud=cloud.url, token=token) as device:

        def capture(key: str, is_fault: bool) -> None:
            device.delete([f"t/{key}"])
            device.add(vectors[:1], keys=[key], payloads=[is_fault])
            device.sync()

        for key, is_fault in [("late", True), ("withdrawn", True), ("raised", False)]:
            capture(key, is_fault)
        for key, is_fault in [("withdrawn", False), ("raised", True), ("stands", True)]:
            capture(key, is_fault)
        read: list[str] = []
        promoted: list[str] = []
        for page in cloud.captures("north", limit=limit):
            if not read:
                capture("late", False)
            # Another thread's loop has no bearing on this one.
            with ThreadPoolExecutor() as pool:
                pool.submit(list, cloud.captures("north")).result()
            read += [capture.id for capture in page.captures]
            if faults := [capture.id for capture in page.captures if capture.payload]:
                promoted += cloud.promote("north", faults).promoted
            cloud.ack("north", page.next)
    assert (promoted, len(read)) == (["t/raised", "t/stands"], 7)
    assert cloud.promote("north", "t/late", cursor=page.next).promoted == ["t/late"]


def test_a_replacement_beyond_the_only_page_that_was_read_is_not_promoted(
    cloud: Cloud, tmp_path: Path, vectors: Floats
) -> None:
    cloud.set_collection(16)
    cloud.set_default_captures("hold")
    token = cloud.enroll("t", "north")
    with cellsync.Device.open(tmp_path / "t", cloud=cloud.url, token=token) as device:
        device.add(vectors[:2], keys=["stands", "replaced"])
        device.sync()
        device.delete(["t/replaced"])
        device.add(vectors[2:3], keys=["replaced"])
        device.sync()
    ids = [capture.id for capture in next(cloud.captures("north")).captures]
    assert cloud.promote("north", ids)[1:] == (["t/stands"], ["t/replaced"])
    assert [len(page.captures) for page in cloud.captures("north")] == [2, 1]


def test_a_job_that_reads_ahead_promotes_only_the_captures_that_it_chose(
    cloud: Cloud, tmp_path: Path, vectors: Floats
) -> None:
    cloud.set_collection(16)
    cloud.set_default_captures("hold")
    token, keys = cloud.enroll("t", "north"), ["withdrawn", "stands", "withdrawn", "last"]
    with cellsync.Device.open(tmp_path / "t", cloud=cloud.url, token=token) as device:
        for key, is_fault in zip(keys, [True, True, False, True], strict=True):
            device.delete([f"t/{key}"])
            device.add(vectors[:1], keys=[key], payloads=[is_fault])
            device.sync()
    read: list[str] = []
    promoted: list[str] = []
    for page in cloud.captures("north", limit=2, read_ahead=True):
        read += [capture.id for capture in page.captures]
        faults = [capture.id for capture in page.captures if capture.payload]
        promoted += cloud.promote("north", faults, cursor=page.next).promoted
    assert (read, promoted) == ([f"t/{key}" for key in keys], ["t/stands", "t/last"])


def test_the_promote_job_skips_a_deleted_capture(
    cloud: Cloud, tmp_path: Path, vectors: Floats
) -> None:
    cloud.set_collection(16)
    cloud.set_default_captures("hold")
    token = cloud.enroll("t", "north")
    with cellsync.Device.open(tmp_path / "t", cloud=cloud.url, token=token) as device:
        kept, deleted = device.add(vectors[:2])
        device.sync()
        (page,) = cloud.captures("north")
        device.delete([deleted])
        device.sync()
    assert all(capture.time is not None for capture in page.captures)
    assert cloud.promote("north", (capture.id for capture in page.captures))[1:] == (
        [kept],
        [deleted],
    )

    cloud.revoke("t", wipe=True)
    assert cloud.device("t")["condition"] == "revoked"
    with pytest.raises(cellsync.ConflictError, match="not acknowledged"):
        cloud.delete_region("north")
    cloud.ack("north", page.next)
    cloud.delete_region("north")
    with pytest.raises(cellsync.NotFoundError):
        cloud.delete("north", kept)


def test_a_patch_is_rolled_back_and_the_audit_names_the_key(cloud: Cloud, vectors: Floats) -> None:
    version = cloud.upsert("north", ["a"], vectors[:1], [{"n": 1}])
    job = Cloud(key=cloud.create_key("job"))
    with pytest.raises(cellsync.InvalidError, match="a set has none"):
        job.patch("north", {"a", "b"}, [1, 2])
    job.patch("north", ["a"], [{"n": np.int64(2)}])
    assert cloud.record("north", "a").payload == {"n": 2}
    job.rollback("north", version)
    assert cloud.record("north", "a").payload == {"n": 1}

    cloud.revoke_key("job")
    assert [key["name"] for key in cloud.list_keys()] == [None]
    entries = [entry for page in cloud.audit() for entry in page.entries]
    assert [entry["action"] for entry in entries if entry["key"] == "job"] == ["change", "rollback"]


def test_an_export_that_breaks_off_fails_and_a_bundle_goes_on(
    cloud: Cloud, cutting_proxy: Cloud, tmp_path: Path, vectors: Floats
) -> None:
    cloud.upsert("north", map(str, range(len(vectors))), vectors)
    with pytest.raises(cellsync.CloudError, match="broke off"):
        cutting_proxy.export("north", tmp_path / "cut")
    assert not (tmp_path / "cut").exists()
    cloud.export("north", tmp_path / "all")
    assert len((tmp_path / "all").read_text().splitlines()) == len(vectors)

    cutting_proxy.bundle("north", tmp_path / "resumed")
    cloud.bundle("north", tmp_path / "direct")
    direct = (tmp_path / "direct").read_bytes()
    assert len(direct) > 2000
    assert (tmp_path / "resumed").read_bytes() == direct


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_workers_each_get_their_own_answers(cloud: Cloud, vectors: Floats) -> None:
    ids = [str(number) for number in range(len(vectors))]
    shared = Cloud(timeout_s=5)
    shared.upsert("north", ids, vectors)

    def read(wanted: list[str]) -> None:
        assert [shared.record("north", one).id for one in wanted] == wanted

    fork = multiprocessing.get_context("fork")
    workers = [fork.Process(target=read, args=(ids[first::4],)) for first in range(4)]
    for worker in workers:
        worker.start()
    try:
        read(ids)
    finally:
        for worker in workers:
            worker.join()
    assert [worker.exitcode for worker in workers] == [0] * 4


def test_an_export_is_written_through_a_link(cloud: Cloud, tmp_path: Path, vectors: Floats) -> None:
    cloud.upsert("north", ["a"], vectors[:1])
    (link := tmp_path / "latest").symlink_to("today")
    for _ in ("made", "replaced"):
        cloud.export("north", link)
        assert link.is_symlink()
        assert '"id":"a"' in (tmp_path / "today").read_text()
    with link.open("a") as file, pytest.raises(cellsync.InvalidError, match="descriptor"):
        cloud.export("north", f"/dev/fd/{file.fileno()}")


def test_each_write_has_a_key_of_its_own_and_keeps_it_when_sent_again() -> None:
    keys = []

    class Node(http.server.BaseHTTPRequestHandler):
        def answer(self) -> None:
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            keys.append(self.headers["Idempotency-Key"])
            # Each request meets a cut, a refusal and a wait before its answer.
            if status := (200, None, 503, 202)[len(keys) % 4]:
                self.send_response(status)
                self.end_headers()
                done = b'{"outcome": "published"}' if self.path.endswith("retrain") else b"{}"
                self.wfile.write(b'{"state": "running"}' if status == 202 else done)

        do_POST = do_PUT = do_DELETE = answer

    with socketserver.TCPServer(("127.0.0.1", 0), Node) as node:
        threading.Thread(target=node.serve_forever).start()
        try:
            client = Cloud(f"http://127.0.0.1:{node.server_address[1]}", "key")
            client.retrain()
            client.set_region("north")
            client.revoke("t")
        finally:
            node.shutdown()
    assert keys == [key for key in keys[::4] for _ in range(4)]
    assert len(set(keys)) == 3


@pytest.mark.parametrize(
    ("flags", "remedy"),
    [(["--store", "saved"], "cellsync restore"), (["--tls-name", "localhost"], "CELLSYNC_CA")],
)
def test_a_dead_node_does_not_hide_the_remedy_for_a_live_ones_failure(
    cloud: Cloud, tmp_path: Path, vectors: Floats, flags: list[str], remedy: str
) -> None:
    cloud.upsert("north", ["a"], vectors[:1])
    backup = ["cellsync", "backup", "--store", "cloud/store", "saved"]
    subprocess.run(backup, cwd=tmp_path, check=True)
    command = ["cellsync", "cloud", "--listen", "127.0.0.1:0", *flags]
    with (
        socket.socket() as dead,
        subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as node,
    ):
        try:
            assert node.stdout is not None
            dead.bind(("127.0.0.1", 0))
            urls = f"{node.stdout.readline().strip()},http://127.0.0.1:{dead.getsockname()[1]}"
            with pytest.raises(cellsync.CloudError, match=remedy):
                Cloud(urls).upsert("north", ["b"], vectors[:1])
        finally:
            node.terminate()
