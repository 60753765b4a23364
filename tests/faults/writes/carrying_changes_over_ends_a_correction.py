"""The office follows step 6 of docs/changing-the-model.md. It exports both clouds, embeds what the
new one lacks, and upserts that. While it embeds, a switched tablet corrects one of those captures
by the app's rules: it deletes the id on both devices, and adds it to the new one with the mark. The
upsert ends that held correction, which no export shows, and the next day's step deletes the id.
Neither device finds the capture any more, and it can't be promoted. `carry_over` is the manual's
step, so change it if the manual changes. With CONTROL=1 the correction comes after the upsert.

Right: the steps lose no capture, so the correction can still be promoted.
"""

from bucket import node_on, staged
from file_steps import CONTROL, vectors


def records(node):
    page = node.call("POST", "/v1/regions/north/list", {})
    return {record["id"]: record["payload"] for record in page["records"]}


def carry_over(old, new, while_embedding=lambda: None):
    seen = new.call("GET", "/v1/regions/north")["version"]
    wanted, held = records(old), records(new)
    own = {id_ for id_, payload in held.items() if payload.get("new_model")}
    changed = {id_: it for id_, it in wanted.items() if id_ not in own and held.get(id_) != it}
    while_embedding()
    upserts = [{"id": id_, "vector": vectors(1)[0], "payload": it} for id_, it in changed.items()]
    if upserts or held.keys() - wanted.keys() - own:
        gone = sorted(held.keys() - wanted.keys() - own)
        new.change("north", upsert=upserts, delete=gone, unless_written_since=seen)


def main(rig, _):
    clouds, devices = [], []
    for model in ("old", "new"):
        clouds.append(node := node_on(rig, rig.dir / f"{model}-store"))
        node.call("PUT", "/v1/collection", {"dim": 8, "metric": "cosine", "model": model})
        node.call("PUT", "/v1/regions/north", {"captures": "hold"})
        token = rig.cli("enroll", "t", "--region", "north")
        devices.append(rig.tablet_on(model, node.url, token, ["--manual-sync"]))

    def capture(device, payload):
        record = {"key": "pole", "vector": vectors(1, seed=len(payload))[0], "payload": payload}
        device.call("POST", "/v1/add", {"records": [record]})

    def correct():
        for device in devices:
            device.call("POST", "/v1/delete", {"ids": ["t/pole"]})
        capture(devices[1], {"note": "cracked", "new_model": True})
        for device in devices:
            device.sync()

    capture(devices[0], {"note": "sound"})
    for device in devices:
        device.sync()
    assert clouds[0].call("POST", "/v1/regions/north/promote", {"ids": ["t/pole"]})["promoted"]
    if CONTROL:
        carry_over(*clouds)
        correct()
    else:
        carry_over(*clouds, while_embedding=correct)
    carry_over(*clouds)

    promoted = clouds[1].call("POST", "/v1/regions/north/promote", {"ids": ["t/pole"]})["promoted"]
    counts = [device.sync()["count"] for device in devices]
    print(f"promoted: {promoted}; the old and the new device have {counts} records")
    return not promoted


staged(main)
