"""`Cloud.enroll_many`."""

from pathlib import Path
from typing import Any

import pytest

from cellsync import CloudError, ConflictError, Device, InvalidError
from cellsync.cloud import Cloud


def test_a_repeat_of_a_failed_enrolment_gives_every_token(cloud: Cloud, tmp_path: Path) -> None:
    cloud.set_collection(16)
    cloud.enroll("t25000", "north")
    devices = {f"t{number}": ["north", "south"] for number in range(40_000)}
    with pytest.raises(CloudError, match=r"t25000.*first 20000 devices"):
        cloud.enroll_many(devices, request_key="Zürich depot")

    del devices["t25000"]
    tokens = Cloud().enroll_many(devices.items(), request_key="Zürich depot")
    assert list(tokens) == list(devices)
    for name in ("t0", "t39999"):
        with Device.open(tmp_path / name, cloud=cloud.url, token=tokens[name]) as device:
            assert device.add([[1.0] * 16], keys=["a"]) == [f"{name}/a"]
            device.sync()


def test_a_repeat_is_tried_anew_after_each_refusal(cloud: Cloud) -> None:
    def enroll() -> dict[str, str]:
        return cloud.enroll_many({"t": "north"}, request_key="job")

    with pytest.raises(ConflictError, match="no dim"):
        enroll()
    cloud.set_collection(16)
    cloud.enroll("t", "north")
    for _ in range(2):
        with pytest.raises(ConflictError, match="enrolled already"):
            enroll()
    cloud.revoke("t")
    assert enroll() == enroll()


def test_only_a_new_request_key_replaces_tokens_again(cloud: Cloud) -> None:
    cloud.set_collection(16)
    tokens = [cloud.enroll_many({"t": "north"}, request_key=key, replace=True) for key in "aab"]
    assert tokens[0] == tokens[1] != tokens[2]


def test_a_bad_device_or_filter_enrols_nothing(cloud: Cloud) -> None:
    cloud.set_collection(16)
    good = [(f"t{number}", "north") for number in range(10_000)]
    bad: list[Any] = [("t0", "north"), ("a b", "north"), ("a", []), ("a", float("nan")), "ab"]
    for device in bad:
        with pytest.raises(InvalidError, match="device 10000"):
            cloud.enroll_many([*good, device], request_key="job")
    with pytest.raises(InvalidError, match="a set"):
        cloud.enroll_many({"t": {"north", "south"}}, request_key="job")
    with pytest.raises(InvalidError, match="first"):
        cloud.enroll_many(good[:1], request_key="job", first={"note": "x" * 9000})
    assert cloud.status()["devices"] == []
