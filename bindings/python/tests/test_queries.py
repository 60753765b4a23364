"""Text, groups, pages, `like` and counts, on a device and in the cloud."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import cellsync
from cellsync.cloud import Cloud

Page = tuple[list[str], str]
Search = Callable[..., Page]


@pytest.fixture
def device(cloud: Cloud, tmp_path: Path) -> Iterator[cellsync.Device]:
    """A tablet with six records on a line, two for each asset."""
    payloads = [{"asset": f"ARR-761{n // 2}", "kind": min(n, 1)} for n in range(6)]
    cloud.upsert("north", map(str, range(6)), np.array([[4, n] for n in range(6)]), payloads)
    token = cloud.enroll("tablet", "north")
    with cellsync.Device.open(tmp_path / "t", cloud=cloud.url, token=token) as device:
        device.sync()
        yield device


@pytest.fixture(params=["device", "cloud"])
def search(request: pytest.FixtureRequest, device: cellsync.Device, cloud: Cloud) -> Search:
    """Gives the ids and the `next` of a search."""

    def on_device(*query: Any, **options: Any) -> Page:
        found = device.search(*query, **options)
        return found.ids, found.next

    def in_cloud(*query: Any, **options: Any) -> Page:
        found = cloud.search("north", *query, **options)
        return [hit["id"] for hit in found["hits"]], found["next"]

    return on_device if request.param == "device" else in_cloud


@pytest.mark.parametrize("like", ["0", {"id": "0", "region": "north"}])
def test_pages_of_similar_records_have_one_hit_for_each_asset(search: Search, like: object) -> None:
    first, cursor = search(like=like, k=2, group_by="asset")
    second, _ = search(like=like, group_by="asset", after=cursor)
    assert (first, second) == (["1", "2"], ["4"])


def test_text_finds_a_code_with_a_vector_or_without(search: Search) -> None:
    assert sorted(search(text="arr7612")[0]) == ["4", "5"]
    assert search([1, 0], k=2, text="arr7612", group_by="asset")[0] == ["4", "0"]


def test_a_bad_search_raises_its_cause(search: Search) -> None:
    with pytest.raises(cellsync.InvalidError, match="not both"):
        search([1, 0], like="0")
    with pytest.raises(cellsync.InvalidError, match="needs vector"):
        search()
    with pytest.raises(cellsync.InvalidError, match="like"):
        search(like=0)
    with pytest.raises(cellsync.InvalidError, match="another query"):
        search([0, 1], after=search([1, 0])[1])
    with pytest.raises(cellsync.NotFoundError, match='no record "9"'):
        search(like="9")


def test_search_regions_covers_the_named_regions_or_else_all(cloud: Cloud) -> None:
    for n, region in enumerate(["north", "east", "south"]):
        cloud.upsert(region, ["pole"], np.array([[2, n]]), [{"kind": n % 2}])

    def regions(*query: Any, **options: Any) -> list[str]:
        return [hit["region"] for hit in cloud.search_regions(*query, **options)["hits"]]

    assert regions([1, 0]) == ["north", "east", "south"]
    assert regions([1, 0], regions=["south", "east"], filter={"kind": 0}) == ["south"]
    assert regions([1, 0], regions="east") == ["east"]
    assert regions(like={"id": "pole", "region": "south"}, k=1) == ["east"]


def test_a_count_gives_each_value_as_python_has_it(device: cellsync.Device) -> None:
    device.add([1, 1], payloads=[{"kind": "photo"}])
    counted = device.count(by="kind")
    assert (counted.count, counted.groups) == (7, [(1, 5), (0, 1), ("photo", 1)])
    assert counted.complete
    assert device.count({"kind": 0}).count == device.count(own_captures=True).count == 1
