"""Flips a bit in, removes or halves each file of a store and of a tablet in turn. Every answer
must be right, or say that it isn't whole.

usage: damage.py [SEED], with tests/faults/lib on PYTHONPATH
"""

import random
import shutil
import sys
from collections import Counter

from bucket import vectors
from rig import Refused, Rig

random.seed(seed := int((sys.argv[1:] or [0])[0]))
QUERY, tally = {"vector": vectors(1)[0], "k": 1000}, Counter()


def ask(call):
    try:
        return call()
    except (Refused, RuntimeError):
        return None


def hits(server, path):
    found = server.call("POST", path, QUERY)
    return (
        sorted((hit["id"], str(hit["payload"])) for hit in found["hits"])
        if found["complete"]
        else None
    )


def synced(tablet):
    tablet.sync(3)
    return hits(tablet, "/v1/search")


def answers(node, tablets):
    got = {
        f"{name} offline": ask(lambda: t.start() or hits(t, "/v1/search"))
        for name, t in tablets.items()
    }
    if ask(lambda: node.start() or True):
        got |= {
            name: ask(lambda: synced(t)) or ask(lambda: synced(t)) for name, t in tablets.items()
        }
        for region in (region for region, name in ("rt", "hu") if got[name]):
            got[f"feed {region}"] = ask(lambda: sorted(node.feed(region)))
            got[f"search {region}"] = ask(lambda: hits(node, f"/v1/regions/{region}/search"))
        got["revoked"] = ask(
            lambda: [node.call("GET", "/v1/collection", key=node.revoked) and "works"]
        )
    return got


with Rig() as rig:
    node = rig.node()
    for region, mode in (("r", "share"), ("h", "hold")):
        (
            node.call("PUT", f"/v1/regions/{region}", {"captures": mode}),
            rig.load(region, vectors(100)),
        )
    tablets = {name: rig.tablet(name, node.url, region) for name, region in ("tr", "uh")}
    node.revoked = node.call("POST", "/v1/keys", {"role": "admin", "name": "k"})["key"]
    node.call("DELETE", "/v1/keys/k"), rig.cli("enroll", "last", "--region", "r")
    for t, region in zip(tablets.values(), "rh", strict=False):
        ids = t.add(vectors(200, seed=1))
        (
            t.sync(),
            t.call("POST", "/v1/delete", {"ids": ids[:5]}),
            t.sync(),
            node.delete(region, [*ids[5:9], "1"]),
        )
        version = node.call("POST", f"/v1/regions/{region}/promote", {"ids": ids[9:20]})["version"]
        (
            t.sync(),
            node.delete(region, [*ids[20:22], "2"]),
            node.call("POST", f"/v1/regions/{region}/rollback", {"version": version}),
        )
        node.change(region, patch=[{"id": ids[9], "payload": 1}], delete=["3", ids[30]])
        (
            t.add(vectors(3, seed=2)),
            t.sync(),
            t.call("POST", "/v1/delete", {"ids": [ids[10], ids[40]]}),
        )
    [server.kill() for server in rig.servers]
    shutil.rmtree(rig.dir / "node0") if seed % 2 else None
    parts = [name for name in ("store", "node0", "t", "u") if (rig.dir / name).exists()]
    [
        shutil.copytree(
            rig.dir / part, rig.dir / "sound" / part, ignore=shutil.ignore_patterns("reserve*")
        )
        for part in parts
    ]
    right = answers(node, tablets)
    assert all(value for key, value in right.items() if key != "revoked")
    for file in sorted(
        path.relative_to(rig.dir / "sound")
        for path in (rig.dir / "sound").rglob("*")
        if path.is_file() and path.stat().st_size
    ):
        for how in random.sample(("flip", "remove", "halve"), 2):
            (
                [server.kill() for server in rig.servers],
                [shutil.rmtree(rig.dir / part, ignore_errors=True) for part in {*parts, "node0"}],
            )
            [shutil.copytree(rig.dir / "sound" / part, rig.dir / part) for part in parts]
            data = bytearray((path := rig.dir / file).read_bytes())
            used = len(data.rstrip(b"\0")) or 1
            data[at := random.randrange(used)] ^= (how == "flip") << random.randrange(8)
            path.unlink() if how == "remove" else path.write_bytes(
                data[: used // 2] if how == "halve" else data
            )
            got = answers(node, tablets)
            told = {name: (ask(t.status) or {}).get("damage") for name, t in tablets.items()}
            for key, value in got.items():
                verdict = (
                    "right"
                    if value == right[key]
                    else "none"
                    if value is None
                    else "reported"
                    if told.get(key[0]) and {*value} < {*right[key]}
                    else "BROKEN"
                )
                tally[verdict] += 1
                if verdict == "BROKEN" or (
                    verdict == "none" and file.parts[0] != "store" and "offline" not in key
                ):
                    print(
                        verdict,
                        how,
                        at,
                        file,
                        key,
                        "has",
                        [v[0] for v in {*(value or ())} - {*(right[key] or ())}][:5],
                        "lacks",
                        len({*(right[key] or ())} - {*(value or ())}),
                        told,
                        flush=True,
                    )
            tally["cases"] += 1
print(dict(tally))
sys.exit(bool(tally["BROKEN"]))
