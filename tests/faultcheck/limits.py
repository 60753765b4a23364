"""Meets and passes each stated limit, and tries the promises that take one call. usage:
limits.py, with tests/faults/lib on PYTHONPATH"""

import contextlib
import ctypes
import http.client
import itertools
import json
import os
import re
import shutil
import sys
import threading

from bucket import attempt, node_on, vectors
from rig import Rig

import cellsync

V, BROKEN, TRIED = vectors(1)[0].tolist(), [], []


def hold(promise, what, got, *wanted):
    TRIED.append(promise)
    if got not in (wanted or (True,)):
        (
            BROKEN.append(promise),
            print(f"BROKEN P{promise}, {what}: {str(got)[:300]}, not {str(wanted)[:200]}"),
        )


def send(server, path, body=None, method=None, **headers):
    connection = http.client.HTTPConnection("127.0.0.1", server.port, timeout=100)
    headers = {"Authorization": f"Bearer {server.key}", "Content-Type": "application/json"} | {
        k.replace("_", "-"): v for k, v in headers.items()
    }
    with contextlib.suppress(BrokenPipeError, ConnectionResetError):
        connection.request(
            method or ("GET" if body is None else "POST"),
            path,
            body if body is None or isinstance(body, bytes) else json.dumps(body),
            headers,
        )
    data = (reply := connection.getresponse()).read()
    if reply.headers.get("Content-Type") == "application/json":
        data = json.loads(data)
        reply.status < 400 or hold(
            175, "an error's form", sorted(data["error"]), ["code", "message"]
        )
    return reply.status, data


def edge(promise, what, limit, call, step=1):
    hold(promise, f"{what} of {limit}", (got := call(limit))[0] == 200 or got)
    hold(promise, f"{what} of {limit + step}", call(limit + step)[0], 400, 413, 431)


def nest(n, inner, wrap):
    return inner if not n else wrap(nest(n - 1, inner, wrap))


def limits(rig):
    node, t = rig.pair(vectors(12_000))

    def up(**record):
        return send(
            node,
            "/v1/regions/r/changes",
            {"upsert": [{"id": os.urandom(4).hex(), "vector": V} | record]},
        )

    def add(**record):
        return send(t, "/v1/add", {"records": [{"vector": V} | record]})

    def enrol(name, **more):
        return send(node, "/v1/devices", {"devices": [{"name": name, "regions": ["r"]} | more]})

    edge(183, "region", 64, lambda n: send(node, "/v1/regions/" + "r" * n, {}, "PUT"))
    edge(183, "tablet", 64, lambda n: enrol("t" * n))
    edge(183, "key", 64, lambda n: send(node, "/v1/keys", {"role": "admin", "name": "k" * n}))
    (
        edge(183, "id", 128, lambda n: up(id="i" * n)),
        edge(183, "own id", 128, lambda n: add(key="i" * (n - 2))),
    )
    edge(189, "regions", 64, lambda n: enrol(f"many{n}", regions=[f"m{i}" for i in range(n)]))
    edge(110, "first", 8192, lambda n: enrol(f"first{n}", first={"a": "x" * (n - 9)}), 2)
    for write in (up, add):
        edge(183, "payload", 4096, lambda n: write(payload="x" * (n - 2)))
        edge(183, "levels", 127, lambda n: write(payload=nest(n, 1, lambda x: [x])))
        (
            hold(184, "zeros", write(vector=[0] * 32)[0], 400),
            hold(184, "infinite", write(vector=[1e39] * 32)[0], 400),
        )
    hold(
        183,
        "all of those sync",
        (
            (s := t.sync())["pending"] == 0
            and not s["refused"]
            and len(node.feed("r")) == 3
            and s["count"] == 12_006
        )
        or s,
    )
    for name in ("out.jsonl", "out.jsonl.gz", "out.parquet"):
        hold(158, name, attempt(rig, "export", "--region", "r", name)[0], 0)
        hold(160, name, (done := attempt(rig, "import", "--region", name, name))[0] == 0 or done)
        hold(
            160,
            name,
            len(
                {
                    tuple(
                        sorted(bytes(send(node, f"/v1/regions/{r}/export")[1] or b"").splitlines())
                    )
                    for r in ("r", name)
                    if not done[0]
                }
            ),
            1,
        )
    (
        hold(158, "csv", attempt(rig, "export", "--region", "r", "a.csv")[0], 1, 2),
        hold(157, "pipe", attempt(rig, "export", "--region", "r", "/dev/stdout")[0], 1, 2),
    )
    hold(
        159,
        "feed",
        attempt(rig, "export", "--region", "r", "--captures", "f.jsonl")[0] == 0
        and (rig.dir / "f.jsonl").read_text().count('"time"') == 3,
    )
    hold(
        162,
        "dry run",
        (
            attempt(rig, "import", "--dry-run", "--region", "dry", "out.jsonl")[0],
            send(node, "/v1/regions/dry")[0],
        ),
        (0, 404),
    )
    for server, path in ((t, "/v1/search"), (node, "/v1/regions/r/search")):

        def find(**more):
            return send(server, path, {"vector": V} | more)

        edge(185, "k", 1000, lambda n: find(k=n)), edge(185, "k", 1, lambda n: find(k=n), -1)
        (
            edge(185, "text", 4096, lambda n: find(text="a" * n)),
            edge(185, "match", 512, lambda n: find(filter={"a": {"match": "a" * n}})),
        )
        hold(185, "no letter", send(server, path, {"text": "--"})[0], 400)
        edge(186, "fields", 16, lambda n: find(filter={f"f{i}": 1 for i in range(n)}))
        edge(186, "tests", 64, lambda n: find(filter={"$or": [{f"f{i}": 1} for i in range(n)]}))
        edge(186, "levels", 8, lambda n: find(filter=nest(n, {"a": 1}, lambda x: {"$not": x})))
        edge(186, "values", 1024, lambda n: find(filter={"a": list(range(n))}))
        (
            hold(186, "operator", find(filter={"a": {"ne": 1}})[0], 400),
            hold(186, "twice", send(server, path, b'{"text":"a","filter":{"a":1,"a":2}}')[0], 400),
        )
        (
            hold(175, "field", find(odd=1)[0], 400),
            hold(175, "parameter", send(server, path + "?odd=1", {"vector": V})[0], 400),
        )
        hold(92, "like and vector", find(like={"id": "1"})[0], 400)
        seen, after = [], None
        while (page := find(k=1000, after=after))[0] == 200 and page[1]["hits"]:
            seen, after = seen + [h["id"] for h in page[1]["hits"]], page[1]["next"]
            len(seen) == 3000 and server.restart()
        hold(95, "pages", (page[0], len(seen), len(set(seen))), (400, 11_000, 11_000))
    hold(
        92,
        "scopes",
        send(t, "/v1/search", {"vector": V, "region": "r", "own_captures": True})[0],
        400,
    )
    (
        edge(185, "list", 10_000, lambda n: send(t, "/v1/list", {"limit": n})),
        edge(185, "feed", 10_000, lambda n: send(node, f"/v1/regions/r/captures?limit={n}")),
    )
    changes = "/v1/regions/r/changes"
    edge(
        187,
        "upserts",
        10_000,
        lambda n: send(node, changes, {"upsert": [{"id": f"u{i}", "vector": V} for i in range(n)]}),
    )
    edge(
        187,
        "patches",
        10_000,
        lambda n: send(
            node, changes, {"patch": [{"id": f"{i}", "payload": "p" * 4094} for i in range(n)]}
        ),
    )
    edge(
        187,
        "deletes",
        10_000,
        lambda n: send(node, changes, {"delete": [f"u{i}" for i in range(n)]}),
    )
    edge(
        187,
        "adds",
        10_000,
        lambda n: send(
            t,
            "/v1/add",
            {"records": [{"key": f"u{i}", "vector": V, "payload": "p" * 4094} for i in range(n)]},
        ),
    )
    hold(187, "they sync", t.sync()["count"], 22_006)
    edge(
        187,
        "own deletes",
        10_000,
        lambda n: send(t, "/v1/delete", {"ids": [f"t/u{i}" for i in range(n)]}),
    )
    edge(187, "body", 128 << 20, lambda n: send(node, changes, b'{"delete":["x"]}'.ljust(n)))
    edge(187, "own body", 128 << 20, lambda n: send(t, "/v1/delete", b'{"ids":["t/x"]}'.ljust(n)))
    (
        edge(187, "count", 1 << 20, lambda n: send(t, "/v1/count", b"{}".ljust(n))),
        edge(187, "headers", 16_000, lambda n: send(t, "/v1/status", pad="x" * n), 500),
    )
    hold(187, "they sync", t.sync()["count"], 12_006)
    for dim in (1, 2, 4096, 4097):
        other = node_on(rig, rig.dir / f"dim{dim}")
        hold(
            184,
            f"dim {dim}",
            status := send(
                other, "/v1/collection", {"dim": dim, "metric": "l2" if dim > 2 else "dot"}, "PUT"
            )[0],
            200 if dim in (2, 4096) else 400,
        )
        if status == 200:
            edge(
                184,
                "value",
                1e15,
                lambda x: send(other, changes, {"upsert": [{"id": "a", "vector": [x] * dim}]}),
                1e13,
            )
            (u := rig.tablet(f"u{dim}", other.url)).sync(), u.add([[-1e15] * dim]), u.sync()
            hold(
                184,
                "large values",
                [*u.ids([1000000000000000.0] * dim)[:1], len(other.feed("r"))],
                ["a", 1],
            )


def calls(rig):
    node, t = rig.pair(vectors(50))
    words = {
        "photos/ARR-7613.jpg": "arr7613|ARR 7613|7613",
        "P/N 17424-580": "17424580|17424 580|pn17424580|17424",
        "2025-03-15T08:00:00Z": "2025-03-15",
        "Câble Straße Łódź": "cable|STRASSE|lodz",
        "oil-filled": "oil|oilfilled",
        "变压器漏油": "漏油|油",
        "변압기": "변압",
        "หม้อแปลง": "แปลง",
        "٤٥٦٧٨": "45678",
    }
    node.change(
        "r",
        upsert=[{"id": w, "vector": V, "payload": {"a": [{"b": w}]}} for w in words]
        + [{"id": f"big{n}", "vector": V, "payload": {"n": 10**30 + n}} for n in range(2)]
        + [{"id": "deep", "vector": V, "payload": nest(16, 1, lambda x: {"d": x})}],
    )
    node.change("s", upsert=[{"id": "1", "vector": V, "payload": n} for n in (1, 2)])
    (
        hold(124, "later wins", send(node, "/v1/regions/s/records/1")[1]["payload"], 2),
        hold(124, "unknown", send(node, "/v1/regions/no/changes", {"delete": ["a"]})[0], 404),
    )
    hold(
        124,
        "two lists",
        send(
            node, "/v1/regions/s/changes", {"delete": ["1"], "upsert": [{"id": "1", "vector": V}]}
        )[0],
        400,
    )
    send(node, "/v1/devices/t", {"regions": ["r", "s"]}, "PUT"), t.sync()
    for word, asks in words.items():
        [
            hold(
                84,
                ask,
                [h["id"] for h in send(t, "/v1/search", {"text": ask})[1]["hits"]][:1],
                [word],
            )
            for ask in asks.split("|")
        ]
    (
        hold(100, "long integer", t.ids(V, filter={"n": 10**30 + 1}), ["big1"]),
        hold(99, "path", t.ids(V, filter={".".join("d" * 16): 1}), ["deep"]),
    )
    (
        hold(101, "get", send(t, "/v1/records/1")[0], 409),
        hold(96, "like", send(t, "/v1/search", {"like": {"id": "1"}})[0], 409),
    )
    [
        hold(107, bad, send(node, "/v1/search", {"vector": V} | bad)[0], 400)
        for bad in ({"text": "a"}, {"regions": []}, {"regions": ["no"]})
    ]
    whole, version = (
        send(node, "/v1/regions/r/bundle")[1],
        send(node, "/v1/regions/r")[1]["version"],
    )
    hold(
        161,
        "end",
        send(node, "/v1/regions/r/bundle", cellsync_checked_end="1")[1]
        == whole + b"cellsync-end" + len(whole).to_bytes(8, "little"),
    )
    (
        [rig.cli("bundle", "--region", r, rig.dir / f"{r}.bundle") for r in "rs"],
        node.delete("r", ["2"]),
        t.sync(),
    )
    hold(
        117,
        "resume",
        send(node, f"/v1/regions/r/bundle?version={version}&offset=777")[1] == whole[777:],
    )
    t.args += (seeds := ["--seed", f"{rig.dir}/r.bundle", "--seed", f"{rig.dir}/s.bundle"])
    t.restart(), hold(115, "old bundle", send(t, "/v1/records/2")[0], 404)
    token = send(node, "/v1/devices", {"devices": [{"name": "two", "regions": ["r", "s"]}]})[1][
        "tokens"
    ][0]
    hold(
        114,
        "two bundles",
        sorted(
            rig.tablet_on("two", node.url, token, ["--manual-sync", *seeds]).status()["versions"]
        ),
        ["r", "s"],
    )
    hold(
        166,
        "taken",
        (
            send(node, "/v1/devices", {"devices": [{"name": n, "regions": ["r"]} for n in "xt"]})[
                0
            ],
            send(node, "/v1/devices/x")[0],
        ),
        (409, 404),
    )
    hold(170, "fixed", send(node, "/v1/collection", {"dim": 8}, "PUT")[0], 409)
    keys = [
        send(node, "/v1/keys", {"role": role, "name": name})
        for role, name in (("admin", "a"), ("admin", "a"), ("read_only", "b"))
    ]
    (
        hold(200, "name", keys[1][0], 409),
        hold(
            200,
            "itself",
            send(node, "/v1/keys/a", None, "DELETE", Authorization="Bearer " + keys[0][1]["key"])[
                0
            ],
            400,
            403,
            409,
        ),
    )
    (
        send(node, "/v1/regions/h", {"captures": "hold"}, "PUT"),
        (holder := rig.tablet("h", node.url, "h")).add(vectors(1)),
        holder.sync(),
    )
    metrics = send(node, "/metrics?fleet=true", Authorization="Bearer " + keys[2][1]["key"])[
        1
    ].decode()
    named = (
        "nodes_up store_failures store_call_seconds requests write_buffer_bytes lost_races upkeep_failures lost_blobs publish_restarts publish_stage_seconds "  # noqa: E501
        "publishes tablets longest_download_bytes most_pending_writes unacknowledged_seconds unacknowledged_captures"  # noqa: E501
    )
    hold(
        193, "metrics", set(named.split()) - set(re.findall(r"TYPE cellsync_(\w+)", metrics)), set()
    )
    hold(
        195,
        "conditions",
        [send(node, f"/v1/devices/{n}")[1]["condition"] for n in ("t", "two")],
        ["in_step", "never_seen"],
    )
    hold(182, "usage", attempt(rig, "import", "--odd")[0], 2)
    t.add(vectors(3))
    t.env["CELLSYNC_TOKEN"] = rig.cli("enroll", "t", "--region", "r", "--replace")
    t.restart(), t.sync(), hold(169, "new token", len(node.feed("r")), 3)
    hold(164, "skip", len(send(node, "/v1/regions/r/captures?skip=2")[1]["captures"]), 1)
    stored = b"".join(path.read_bytes() for path in rig.dir.rglob("*") if path.is_file())
    hold(
        69,
        "secrets",
        not any(
            s.encode() in stored
            for s in (token, t.env["CELLSYNC_TOKEN"], node.key, keys[0][1]["key"])
        ),
    )

    def raised(call):
        try:
            call()
        except Exception as error:
            return type(error).__name__

    hold(
        73,
        "in use",
        raised(lambda: cellsync.Device.open(rig.dir / "two", cloud=node.url, token=token)),
        "InUseError",
    )
    hold(
        170,
        "model",
        raised(
            lambda: cellsync.Device.open(rig.dir / "m", cloud=node.url, token=token, model="other")
        ),
        "InvalidError",
    )
    hold(
        180,
        "local",
        cellsync.Device.open(rig.dir / "plain", dim=32).add([V], keys=["k"]),
        ["local/k"],
    )
    node.pause()
    with cellsync.Device.open(
        rig.dir / "py", cloud=node.url, token=token, auto_sync=False
    ) as device:
        threading.Timer(0.3, (cancel := threading.Event()).set).start()
        hold(171, "cancel", raised(lambda: device.sync(20, cancel=cancel)), "SyncStoppedError")
        if not (child := os.fork()):
            os._exit(raised(device.status) != "ClosedError")
        hold(171, "fork", os.waitpid(child, 0)[1], 0)
    c, handle = ctypes.CDLL(os.environ["CELLSYNC_C_LIB"]), ctypes.c_void_p()
    c.cellsync_open(
        bytes(rig.dir / "py"),
        json.dumps({"cloud": [node.url], "token": token}).encode(),
        None,
        None,
        ctypes.byref(handle),
        None,
    )
    (
        hold(173, "NULL", c.cellsync_status(None, None), 1),
        threading.Timer(0.3, c.cellsync_close, (handle, None)).start(),
    )
    hold(172, "close ends a sync", c.cellsync_sync(handle, None, None, None, None, None), 5, 9)
    (
        hold(
            174,
            "closed",
            (c.cellsync_close(handle, None), c.cellsync_count(handle, None, None)),
            (0, 5),
        ),
        node.pause(False),
    )
    (
        node.upsert("r", [f"n{i}" for i in range(2000)], vectors(2000, seed=3)),
        t.add(vectors(300, seed=4)),
    )
    spent = [(s := t.status())["sent_bytes"] + s["received_bytes"]]
    while send(t, "/v1/sync", {"max_bytes": 10_000})[0] == 504 and len(spent) < 99:
        spent.append((s := t.status())["sent_bytes"] + s["received_bytes"])
    hold(
        79,
        "budget",
        (len(spent) < 99 and max(b - a for a, b in itertools.pairwise(spent)) <= 10_000) or spent,
    )

    store = rig.dir / "store"
    rig.cli("backup", "--store", store, rig.dir / "copy")
    copy = node_on(rig, rig.dir / "copy")
    (
        hold(76, "unrestored", send(copy, "/v1/regions/r/changes", {"delete": ["3"]})[0], 503),
        copy.kill(),
    )
    rig.cli("restore", "--store", rig.dir / "copy", "--lost-store", store, "--drill"), copy.start()
    hold(
        139,
        "drill",
        (
            send(
                rig.tablet_on("drilled", copy.url, token, ["--manual-sync"]),
                "/v1/sync",
                {"timeout_s": 9},
            )[0],
            send(t, "/v1/sync", {})[0],
        ),
        (502, 200),
    )
    (
        node.kill(),
        shutil.copytree(store, rig.dir / "snapshot"),
        node.start(),
        node.delete("r", ["3"]),
        t.add(vectors(1)),
        t.sync(),
        node.kill(),
    )
    (
        store.rename(rig.dir / "lost"),
        store.mkdir(),
        hold(142, "empty store", raised(node.start), "RuntimeError"),
    )
    (
        shutil.rmtree(store),
        (rig.dir / "snapshot").rename(store),
        node.start(),
        send(t, "/v1/sync", {"timeout_s": 3}),
    )
    hold(
        132,
        "closed",
        send(node, "/v1/regions/r/changes", {"delete": ["4"]})[1].get("error", {}).get("code"),
        "restore_needed",
    )
    hold(
        133,
        "reads and revocations",
        (
            send(node, "/v1/regions/r/records/4")[0],
            send(node, "/v1/devices/two", None, "DELETE")[0],
        ),
        (200, 200),
    )
    (
        node.kill(),
        rig.cli("restore", "--store", store, "--lost-store", rig.dir / "lost"),
        node.start(),
        t.sync(60),
    )
    hold(
        136,
        "restored",
        (
            send(t, "/v1/records/3")[0],
            len(node.feed("r")),
            send(node, "/v1/devices/two")[1]["condition"],
        ),
        (404, 304, "revoked"),
    )


for part in (limits, calls):
    with Rig() as rig:
        part(rig)
print(f"{len(TRIED)} checks of {sorted(set(TRIED))}; broken: {sorted(set(BROKEN))}")
sys.exit(bool(BROKEN))
