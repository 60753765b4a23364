"""A device and the cloud's client, against a real cloud."""

import json
import signal
import socket
import subprocess
import threading
from pathlib import Path

import numpy as np
import pytest
from numpy.typing import NDArray

import cellsync
from cellsync.cloud import Cloud

Floats = NDArray[np.float32]


def test_writes_travel_both_ways(cloud: Cloud, tmp_path: Path, vectors: Floats) -> None:
    version = cloud.upsert("north", map(str, range(100)), vectors[:100])
    token = cloud.enroll("tablet", "north")
    with cellsync.Device.open(
        tmp_path / "t", cloud=cloud.url, token=token, auto_sync=False
    ) as device:
        seen: list[cellsync.Progress] = []
        device.sync(progress=seen.append)
        ids = device.add(vectors[100:], payloads=range(100))
        found = device.search(vectors[7], k=10)
        assert (found.ids[0], found.payloads[0], found.regions[0]) == ("7", None, "north")
        assert found.versions == {"north": version}
        assert (seen[-1].count, device.status().pending) == (100, 100)

        cloud.delete("north", "7")
        status = device.sync()
        assert (status.count, status.pending) == (199, 0)
        assert "7" not in device.search(vectors[7]).ids
        assert set(device.search(vectors[7], k=200, own_captures=True).ids) == set(ids)

    pages = list(cloud.captures("north", limit=30))
    captures = [capture for page in pages for capture in page.captures]
    assert [(c.id, c.payload) for c in captures] == list(zip(ids, range(100), strict=True))
    assert np.stack([c.vector for c in captures]).tobytes() == vectors[100:].tobytes()
    assert list(cloud.captures("north", after=pages[-1].next)) == []


def test_several_bundles_seed_a_tablet(cloud: Cloud, tmp_path: Path, vectors: Floats) -> None:
    regions = ["north", "south"]
    for region in regions:
        cloud.upsert(region, map(str, range(50)), vectors[:50])
        subprocess.run(["cellsync", "bundle", "--region", region, tmp_path / region], check=True)
    token, bundles = cloud.enroll("tablet", regions), [tmp_path / region for region in regions]
    with cellsync.Device.open(tmp_path / "t", token=token, seed=bundles) as device:
        assert (device.status().count, device.status().complete) == (100, True)


def test_the_cloud_checks_the_filter_of_first_records(cloud: Cloud, vectors: Floats) -> None:
    cloud.upsert("north", ["a"], vectors[:1])
    with pytest.raises(cellsync.InvalidError):
        cloud.enroll("tablet", "north", first={"n": {"around": 1}})
    cloud.enroll("tablet", "north", first={"n": 1})
    with pytest.raises(cellsync.InvalidError):
        cloud.reassign("tablet", "north", first={"n": {"around": 1}})
    cloud.reassign("tablet", "north", first={"n": 2})
    flags = ["--region", "north", "--first", '{"n": 3}']
    subprocess.run(["cellsync", "reassign", "tablet", *flags], check=True)


def test_a_seeded_tablet_lists_and_exports(cloud: Cloud, tmp_path: Path, vectors: Floats) -> None:
    cloud.upsert("north", map(str, range(100)), vectors[:100], [{"n": n} for n in range(100)])
    bundle, folder = tmp_path / "bundle", tmp_path / "t"
    subprocess.run(["cellsync", "bundle", "--region", "north", bundle], check=True)
    seen: list[cellsync.Progress] = []
    token = cloud.enroll("tablet", "north")
    with cellsync.Device.open(
        folder, token=token, seed=bundle, seed_progress=seen.append
    ) as device:
        assert [(now.count, now.target_count) for now in seen] == [(0, 100), (100, 100)]
        ids = device.add(vectors[100:103])
        first = device.list({"n": {"lt": 30}}, limit=20)
        rest = device.list({"n": {"lt": 30}}, after=first.next)
        assert sorted(record.payload["n"] for record in first.records + rest.records) == [
            *range(30)
        ]
        assert {record.id for record in device.list(pending=True).records} == set(ids)
        status = device.status()
        assert (status.last_sync_ms, status.revoked, status.wiped) == (None, False, False)

    assert cellsync.Device.export(folder, tmp_path / "out.jsonl").captures == 3
    lines = [json.loads(line) for line in (tmp_path / "out.jsonl").read_text().splitlines()]
    assert (
        np.array([line["vector"] for line in lines], np.float32).tobytes()
        == vectors[100:103].tobytes()
    )


def test_the_client_administers(cloud: Cloud, vectors: Floats) -> None:
    cloud.set_collection(16, "dot", model="m")
    cloud.set_region("north", "hold")
    odd_ids = ["a/b c?", "..", "é%2F"]
    cloud.upsert("north", odd_ids, vectors[:3], [{"n": 0}, {"n": 1}, None])
    assert [cloud.record("north", id).id for id in odd_ids] == odd_ids
    assert cloud.search("north", vectors[0], filter={"n": 1})["hits"][0]["id"] == ".."
    assert cloud.region("north")["count"] == 3
    cloud.enroll("tablet", ["north"])
    cloud.set_region("south", "share")
    cloud.reassign("tablet", ["south", "north"])
    assert cloud.status()["devices"][0]["regions"] == ["south", "north"]
    assert cloud.retrain()["outcome"] == "too_few_records"
    with pytest.raises(cellsync.ConflictError, match="accept_loss"):
        cloud.restore()
    with pytest.raises(cellsync.ConflictError, match="may be the live store"):
        cloud.restore(drill=True)
    assert cloud.restore(accept_loss=True)["north"] > 1 << 32

    with pytest.raises(cellsync.ConflictError):
        cloud.enroll("tablet", "north")
    cloud.revoke("tablet")
    with pytest.raises(cellsync.NotFoundError):
        cloud.record("north", "absent")
    with pytest.raises(cellsync.InvalidError, match="short"):
        cloud.upsert("north", ["short"], [[1, 2]])
    with pytest.raises(cellsync.ForbiddenError):
        Cloud(key="wrong").status()
    with pytest.raises(cellsync.InvalidError, match="https://"):
        Cloud(cloud.url.removeprefix("http://"))


def test_an_upsert_arrives_bit_for_bit_past_a_node_that_is_down(cloud: Cloud) -> None:
    bits = np.random.default_rng(3).integers(0, 1 << 32, 4000, np.uint32).view(np.float32)
    awkward = np.array([-0.0, 1e-45, 7.038531e-26, 16777216, 3.4028235e38], np.float32)
    vector = np.concatenate([bits[np.isfinite(bits)], awkward])
    with socket.socket() as down:
        down.bind(("127.0.0.1", 0))
        either = Cloud(f"http://127.0.0.1:{down.getsockname()[1]}, {cloud.url}")
        either.upsert("north", "100%d", vector, [{"depth": np.float32(0.1)}])
    record = either.record("north", "100%d")
    assert (record.vector.tobytes(), record.payload) == (vector.tobytes(), {"depth": 0.1})


def test_what_is_no_list_is_not_taken_for_one(
    cloud: Cloud, tmp_path: Path, vectors: Floats
) -> None:
    class Frame(list[str]):
        columns = ("a", "b")

    with cellsync.Device.open(tmp_path / "t", dim=16) as device:
        for odd in ({"a": 1, "b": 2}, {"a", "b"}, "ab", b"ab", Frame("ab")):
            with pytest.raises(cellsync.InvalidError, match="must be a list"):
                device.add(vectors[:2], payloads=odd)
            with pytest.raises(cellsync.InvalidError, match="must be a list"):
                cloud.upsert("north", ["a", "b"], vectors[:2], odd)
        with pytest.raises(cellsync.InvalidError, match="must be a list"):
            cloud.upsert("north", {"a", "b"}, vectors[:2])
        assert (device.status().count, cloud.status()["regions"]) == (0, [])


def test_a_sync_can_be_stopped(cloud: Cloud, tmp_path: Path, vectors: Floats) -> None:
    cloud.set_collection(16)
    token = cloud.enroll("tablet", "north")
    with socket.create_server(("127.0.0.1", 0)) as silent:
        url = f"http://127.0.0.1:{silent.getsockname()[1]}"
        with cellsync.Device.open(
            tmp_path / "t", cloud=url, token=token, auto_sync=False
        ) as device:
            device.add(vectors)
            with pytest.raises(TimeoutError):
                device.sync(0.2)

            # The timers run only if the sync has released the GIL.
            cancel = threading.Event()
            threading.Timer(0.1, cancel.set).start()
            with pytest.raises(cellsync.SyncStoppedError):
                device.sync(cancel=cancel)
            # A process that is started in the background inherits an ignored SIGINT.
            signal.signal(signal.SIGINT, signal.default_int_handler)
            threading.Timer(0.5, signal.raise_signal, [signal.SIGINT]).start()
            with pytest.raises(KeyboardInterrupt):
                device.sync()
            assert device.status().pending == 200
