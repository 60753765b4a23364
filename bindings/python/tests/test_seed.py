"""Seeding a device that is open."""

import threading
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import cellsync
from cellsync.cloud import Cloud

RECORDS = 10_000


@pytest.fixture
def bundle(cloud: Cloud, tmp_path: Path) -> Path:
    vectors = np.random.default_rng(1).standard_normal((RECORDS, 16), np.float32)
    cloud.upsert("north", map(str, range(RECORDS)), vectors)
    cloud.bundle("north", tmp_path / "north.bundle")
    return tmp_path / "north.bundle"


def test_a_device_with_no_cloud_is_seeded_while_it_is_used(
    cloud: Cloud, bundle: Path, tmp_path: Path
) -> None:
    with cellsync.Device.open(tmp_path / "t", token=cloud.enroll("t", "north")) as device:
        found = []

        def use(_progress: cellsync.Progress) -> None:
            id = device.add([np.ones(16)])[0]
            found.append(id in device.search(np.ones(16), k=1000).ids)

        assert device.seed(bundle, progress=use).complete
        assert set(found) == {True}
        assert device.seed(bundle).count == RECORDS + len(found)


@pytest.mark.parametrize("stop", ["cancel", "close"])
def test_a_seeding_that_was_stopped_goes_on_from_the_file(
    cloud: Cloud, bundle: Path, tmp_path: Path, stop: str
) -> None:
    options = {"cloud": cloud.url, "token": cloud.enroll("t", "north"), "auto_sync": False}
    with cellsync.Device.open(tmp_path / "t", **options) as device:
        cancel = threading.Event()
        act = cancel.set if stop == "cancel" else device.close
        # It may have ended before it is told.
        with suppress(cellsync.SyncStoppedError, cellsync.ClosedError):
            device.seed(bundle, progress=lambda _: act(), cancel=cancel)
    with cellsync.Device.open(tmp_path / "t", **options) as device:
        assert device.seed(bundle).count == RECORDS
        assert device.sync().received_bytes < 5000


def test_an_unusable_bundle_is_an_error_that_changes_nothing(
    cloud: Cloud, bundle: Path, tmp_path: Path
) -> None:
    token = cloud.enroll("t", "south")
    with cellsync.Device.open(tmp_path / "t", cloud=cloud.url, token=token) as device:
        with pytest.raises(cellsync.InvalidError, match="not this device's"):
            device.seed(bundle)
        with pytest.raises(cellsync.InvalidError, match="unusable"):
            device.seed(tmp_path / "missing")
        assert device.sync().count == 0
        cloud.reassign("t", "north")
        assert device.seed(bundle).count == RECORDS
