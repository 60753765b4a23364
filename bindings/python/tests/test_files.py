"""Photos and manuals, between tablets and the office."""

from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import pytest

import cellsync
from cellsync import Device, InvalidError, NotFoundError
from cellsync.cloud import Cloud


def open_tablet(cloud: Cloud, tmp_path: Path, name: str, **options: Any) -> Device:
    token = cloud.enroll(name, "north")
    return Device.open(tmp_path / name, cloud=cloud.url, token=token, auto_sync=False, **options)


@pytest.fixture
def north(cloud: Cloud) -> Cloud:
    cloud.set_collection(2)
    cloud.set_region("north", "hold")
    return cloud


def test_a_photo_reaches_the_office_and_once_shared_another_tablet(
    north: Cloud, tmp_path: Path
) -> None:
    photo = bytes(range(256)) * 200
    with open_tablet(north, tmp_path, "a") as first, open_tablet(north, tmp_path, "b") as second:
        name = first.put_file(memoryview(photo))
        assert name == cellsync.file_name(photo)
        assert first.file(name) == photo
        assert first.sync().pending_files == 1
        with pytest.raises(NotFoundError):
            north.file("north", name)
        assert north.share_files("north", name) == ([], [name])
        assert first.sync(files=True).pending_files == 0
        assert north.file("north", name) == photo

        second.want_files(name)
        assert second.sync(files=True).wanted_files == 1
        assert second.file(name) is None
        assert north.share_files("north", [name]) == ([name], [])
        assert second.sync(files=True).wanted_files == 0
        assert second.file(name) == photo


def test_the_office_lists_in_pages_and_deletes_by_name_or_by_age(
    north: Cloud, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("cellsync.cloud._FILES_PAGE", 2)
    monkeypatch.setattr("cellsync.cloud._MAX_FILE_NAMES", 2)
    contents = [b"", b"{", b"null", b"x" * (3 << 20), b'{"error": {}}']
    names = [north.put_file("north", data) for data in contents]
    assert [north.file("north", name) for name in names] == contents
    listed = [(one.name, one.bytes, one.shared) for one in north.files("north")]
    assert listed == sorted(zip(names, map(len, contents), [True] * 5, strict=True))

    assert north.delete_files("north", []) == 0
    assert north.delete_files("north", names[:3]) == 3
    now = datetime.now().astimezone()
    assert north.delete_files("north", before=now - timedelta(days=1)) == 0
    assert north.delete_files("north", before=now, keep_shared=True) == 0
    assert north.delete_files("north", before=now, dry_run=True) == 2
    assert north.delete_files("north", older_than=timedelta(hours=1)) == 0
    assert north.delete_files("north", older_than=timedelta(0), dry_run=True) == 2
    assert north.delete_files("north", before=now) == 2
    assert list(north.files("north")) == []


def test_a_path_a_bad_name_and_a_file_that_is_too_large_are_refused(
    north: Cloud, tmp_path: Path
) -> None:
    with open_tablet(north, tmp_path, "a", file_cache_bytes=1 << 20) as device:
        for call, cause in [
            (lambda: device.put_file("photo.jpg"), "bytes"),
            (lambda: device.put_file(bytes((256 << 10) + 1)), "262144"),
            (lambda: device.file("photo.jpg"), "no file's name"),
            (lambda: device.want_files(["photo.jpg"]), "no file's name"),
            (lambda: north.put_file("north", tmp_path), "bytes"),
            (lambda: north.put_file("north", bytes((32 << 20) + 1)), "32 MiB"),
            (lambda: north.file("north", "share"), "no file's name"),
            (lambda: north.share_files("north", "photo.jpg"), "no file's name"),
            (lambda: north.delete_files("north"), "either"),
        ]:
            with pytest.raises(InvalidError, match=cause):
                call()
    with Device.open(tmp_path / "plain", dim=2) as plain, pytest.raises(InvalidError):
        plain.put_file(b"no cloud would ever confirm it")
