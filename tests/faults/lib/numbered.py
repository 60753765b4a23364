"""Captures whose vector and payload follow from a number, and a small cloud for them."""

from bucket import vectors


def add(tablet, key, number):
    tablet.add(vectors(1, seed=number), key=key, payload={"n": number})


def captures(tablet):
    records = tablet.call("POST", "/v1/list", {"own_captures": True})["records"]
    return {record["id"]: record["payload"]["n"] for record in records}


def cloud_with(rig, mode, regions="a"):
    node = rig.node()
    node.call("PUT", "/v1/collection", {"dim": 32, "metric": "cosine"})
    for region in regions:
        node.call("PUT", f"/v1/regions/{region}", {"captures": mode})
        node.upsert(region, ["x"], vectors(1))
    return node


def add_all(tablet, **numbers):
    """In one call, with each argument's name as the key."""
    records = [
        {"key": key, "vector": vectors(1, seed=number)[0], "payload": {"n": number}}
        for key, number in numbers.items()
    ]
    tablet.call("POST", "/v1/add", {"records": records})


def searched(server, path="/v1/search"):
    """The number of each key of the tablet `t` that a search finds."""
    hits = server.call("POST", path, {"vector": vectors(1)[0], "k": 100})["hits"]
    return {hit["id"].removeprefix("t/"): hit["payload"]["n"] for hit in hits if hit["id"] != "x"}


def shared(node, region="a"):
    return searched(node, f"/v1/regions/{region}/search")


def fed(node):
    """The numbers in the feed of the region `a`, sorted."""
    page = node.call("GET", "/v1/regions/a/captures?limit=1000")
    return sorted(capture["payload"]["n"] for capture in page["captures"])


def differs(*pairs):
    """Whether any of these pairs of what was seen and what is right differs. It prints those."""
    wrong = [(seen, right) for seen, right in pairs if seen != right]
    for seen, right in wrong:
        print(f"{seen}, where {right} is right")
    return bool(wrong)
