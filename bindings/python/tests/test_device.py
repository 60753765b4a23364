"""A device as a plain embedded index."""

import multiprocessing
from collections import UserList
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from numpy.typing import NDArray

import cellsync

Floats = NDArray[np.float32]


@pytest.fixture
def device(tmp_path: Path) -> Iterator[cellsync.Device]:
    with cellsync.Device.open(tmp_path / "index", dim=16, metric="l2") as opened:
        yield opened


def test_search_matches_numpy(device: cellsync.Device, vectors: Floats) -> None:
    payloads = [{"row": row, "é": None} for row in np.arange(199)]
    ids = device.add(vectors[:199], payloads=payloads)
    distances = ((vectors[:199] - vectors[199]) ** 2).sum(axis=1)

    found = device.search(vectors[199], k=3)
    nearest = np.argsort(distances)[:3]
    assert found.ids == [ids[row] for row in nearest]
    assert found.payloads == [payloads[row] for row in nearest]
    assert found.scores.dtype == np.float32
    np.testing.assert_allclose(found.scores, distances[nearest], rtol=0.02)
    assert len(device.search(vectors[0])) == 10
    ranged = device.search(vectors[0], filter={"row": {"gte": 5, "lt": 7}})
    assert set(ranged.ids) == set(ids[5:7])


def test_any_array_of_numbers_will_do(device: cellsync.Device, vectors: Floats) -> None:
    ids = device.add(np.asfortranarray(vectors))
    row = vectors[5]
    unaligned = np.frombuffer(b"x" + row.tobytes(), np.float32, offset=1)
    views = [np.asfortranarray(vectors)[5], row[::-1].copy()[::-1], row[None], unaligned]
    for query in [*views, row.tolist(), *(row.astype(kind) for kind in ("f8", "f2", ">f4"))]:
        assert device.search(query, k=1).ids == [ids[5]]
    assert device.get(ids[5]).vector.tobytes() == row.tobytes()
    assert len(device.add(row)) == 1
    assert len(device.add(np.fromiter(vectors[:2], object))) == 2
    assert device.add([]) == []


def test_bad_input_is_named_and_changes_nothing(device: cellsync.Device, vectors: Floats) -> None:
    two = vectors[:2]
    calls = {
        "record 1.*NaN": lambda: device.add([two[0], two[1] * np.nan]),
        "record 0.*3 values": lambda: device.add([[1, 2, 3]]),
        "one length": lambda: device.add([[1, 2], [3]]),
        "real numbers": lambda: device.add(two * 1j),
        "record 1: the payload is not JSON": lambda: device.add(two, payloads=[1, {2}]),
        "record 1.*4096": lambda: device.add(two, payloads=[1, "x" * 5000]),
        "each of the 2": lambda: device.add(two, payloads=[1]),
        "keys must be a list": lambda: device.add(two, keys="ab"),
        "record 1: the key 7": lambda: device.add(two, keys=["a", 7]),
        "one vector": lambda: device.search(two),
        "k is -1": lambda: device.search(two[0], k=-1),
        "k is 1001": lambda: device.search(two[0], k=1001),
        "the filter": lambda: device.search(two[0], filter={"a": {"near": 1}}),
    }
    for cause, call in calls.items():
        with pytest.raises(cellsync.InvalidError, match=cause):
            call()
    assert device.status().count == 0


def test_keys_make_a_retry_safe(device: cellsync.Device, vectors: Floats) -> None:
    ids = device.add(vectors[:2], keys=["a", "b"])
    assert device.add(vectors[:2], keys=["a", "b"]) == ids
    with pytest.raises(cellsync.ConflictError):
        device.add(vectors[2], keys=["a"])
    with pytest.raises(cellsync.ForbiddenError):
        device.delete("another/a")
    device.delete(ids[0])
    assert device.get(ids[0]) is None
    assert device.search(vectors[0]).ids == ids[1:]


def test_a_folder_has_one_user_at_a_time(tmp_path: Path, vectors: Floats) -> None:
    with cellsync.Device.open(tmp_path, dim=16) as device:
        ids = device.add(vectors)
        found = device.search(vectors[0], k=1)
        with pytest.raises(cellsync.InUseError):
            cellsync.Device.open(tmp_path, dim=16)
    assert found.ids == ids[:1]
    with pytest.raises(cellsync.ClosedError):
        device.search(vectors[0])
    with cellsync.Device.open(str(tmp_path)) as device:
        assert (device.dim, device.status().count) == (16, 200)


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_child_neither_uses_nor_holds_the_device(tmp_path: Path, vectors: Floats) -> None:
    forking = multiprocessing.get_context("fork")
    refused, reopened = forking.Event(), forking.Event()
    devices = [cellsync.Device.open(tmp_path, dim=16)]

    def child() -> None:
        with pytest.raises(cellsync.ClosedError, match="forked"):
            devices[0].add(vectors[0])
        devices.pop().close()
        refused.set()
        reopened.wait(60)

    process = forking.Process(target=child)
    process.start()
    try:
        assert refused.wait(60)
        with pytest.raises(cellsync.InUseError):
            cellsync.Device.open(tmp_path)
        devices[0].add(vectors[1])
        devices[0].close()
        with cellsync.Device.open(tmp_path) as device:
            assert device.status().count == 1
    finally:
        reopened.set()
        process.join()


def test_threads_share_a_device(device: cellsync.Device, vectors: Floats) -> None:
    def finds_its_own(vector: Floats) -> bool:
        return device.add(vector) == device.search(vector, k=1).ids

    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(finds_its_own, vectors))


def test_numpy_values_keep_their_meaning_or_are_refused(
    device: cellsync.Device, vectors: Floats
) -> None:
    (first,) = device.add(vectors[0], [{"n": np.float32(2**31), "m": np.float16(4100)}])
    record = device.get(first)
    assert record is not None
    assert record.payload == {"n": 2**31, "m": 4100}
    for time in (np.datetime64("2025-03-15T08:00", "ns"), np.timedelta64(5, "ns")):
        with pytest.raises(cellsync.InvalidError, match="as text or as a number"):
            device.add(vectors[0], [{"at": time}])
    with pytest.raises(cellsync.InvalidError, match="one column"):
        device.delete(pd.DataFrame({first: [1]}))


def test_a_masked_value_is_refused_and_not_read_from_under_its_mask(tmp_path: Path) -> None:
    with cellsync.Device.open(tmp_path, dim=2) as device:
        for call in (device.add, device.search):
            masked = np.ma.masked_equal(np.array([1, -9999], np.float32), -9999)
            for given in (masked, [masked], (masked,), UserList([masked]), pd.Series([masked])):
                with pytest.raises(cellsync.InvalidError, match="masked"):
                    call(given)
        assert len(device.add(np.ma.masked_equal([1, 2], -9999))) == 1
        assert len(device.add(np.eye(2).data)) == 2
