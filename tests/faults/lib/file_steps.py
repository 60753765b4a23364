"""What the scripts about files share."""

import json
import os
import urllib.error
import urllib.request

import numpy as np
from bucket import node_on
from rig import unit

CONTROL = bool(os.environ.get("CONTROL"))


def cloud(rig, files=None, dim=8, **modes):
    """A node with a store of files, and a region of 20 records for each of `modes`."""
    node = node_on(rig, rig.dir / "store", "--files", files or rig.dir / "files")
    node.call("PUT", "/v1/collection", {"dim": dim, "metric": "cosine"})
    for region, mode in modes.items():
        node.call("PUT", f"/v1/regions/{region}", {"captures": mode})
        node.upsert(region, [f"{region}{n}" for n in range(20)], vectors(20, dim))
    return node


def vectors(count, dim=8, seed=0):
    return unit(np.random.default_rng(seed).standard_normal((count, dim), dtype=np.float32))


def put(server, data, region=None):
    """Saves a file on a tablet, or stores it in a node's `region`. Gives its name."""
    return server.call("POST", f"/v1/regions/{region}/files" if region else "/v1/files", data)[
        "name"
    ]


def read(server, name, region=None):
    """A file's bytes, or None."""
    path = f"/v1/regions/{region}/files/{name}" if region else f"/v1/files/{name}"
    request = urllib.request.Request(
        server.url + path, headers={"Authorization": f"Bearer {server.key}"}
    )
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(request, timeout=60)
            .read()
        )
    except urllib.error.HTTPError as error:
        if error.code == 404:
            return None
        raise


def sync_files(tablet, timeout_s=120):
    return tablet.call(
        "POST", "/v1/sync", {"files": True, "timeout_s": timeout_s}, timeout=timeout_s + 30
    )


def lines(text):
    return [json.loads(line) for line in text.splitlines()]
