"""Checks an installed package: a tablet syncs with the cloud at CELLSYNC_URL, searches and adds."""

import platform
import tempfile

import numpy as np

import cellsync
from cellsync.cloud import Cloud

name, cloud = platform.machine(), Cloud()
vectors = np.random.default_rng(1).normal(size=(500, 64)).astype(np.float32)
cloud.upsert(name, map(str, range(len(vectors))), vectors)
with (
    tempfile.TemporaryDirectory() as folder,
    cellsync.Device.open(folder, cloud=cloud.url, token=cloud.enroll(name, name)) as tablet,
):
    captured = tablet.add(-vectors[:1])
    tablet.sync(timeout_s=120)
    assert tablet.search(vectors[7], k=1).ids == ["7"]
assert [capture.id for page in cloud.captures(name) for capture in page.captures] == captured
print(f"a tablet on {name} has synced, searched and uploaded")
