"""Busy tablets and a folder store lose power at random moments. usage: storm.py NEW_FOLDER SEED
[SECONDS], set up as months.py, as root.

Tablets of two releases sync by themselves, some behind nginx. The seed chooses the metric. The
clients only record, and `check` judges.
"""

import contextlib
import itertools
import random
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
from bucket import attempt
from common import History, now
from model import INF, read
from months import Months
from power import Disk
from proxy import nginx
from rig import Node, Refused, Rig, Tablet

DIM, BASE = 96, 20_000
CENTRES = np.random.default_rng(0).standard_normal((200, DIM))


def vector(n):
    draws = np.random.default_rng(n)
    return np.float32((CENTRES[n % 200] + draws.standard_normal(DIM)) * draws.uniform(0.5, 2))


def ids(name, batch, size):
    return [f"{name}/{batch * 1000 + n}" for n in range(size)]


def play(rig, folder, seed, seconds, stack):
    history, helper, metric, batches = (
        History(folder, "storm"),
        Months(rig, folder, seed),
        ("l2", "dot", "cosine")[seed % 3],
        itertools.count(100),
    )
    rig.env["CELLSYNC_LOCAL_KEY"] = rig.env["CELLSYNC_ADMIN_KEY"]

    def disk(name):
        stack.callback(
            (
                made := Disk(
                    rig.dir / name,
                    random.choice(("data=ordered", "data=writeback,noauto_da_alloc")),
                    "2G",
                )
            ).close
        )
        return made

    def ask(server, op, path, body=None, keep=dict, **sent):
        t0 = now()
        try:
            history.write(
                op,
                server.log.stem,
                t0,
                st=200,
                **keep(server.call("GET" if body is None else "POST", path, body)),
                **sent,
            )
            return True
        except Refused as refusal:
            (
                history.write(
                    op, server.log.stem, t0, st=refusal.status, error=str(refusal), **sent
                ),
                time.sleep(0.1),
            )

    store = disk("store")
    nodes = [
        helper.server(
            Node,
            f"n{n}",
            [
                "cloud",
                "--store",
                store.path / "s",
                "--cache",
                (store.path if n else rig.dir) / f"n{n}",
            ],
            "new",
        )
        for n in range(2)
    ]
    rig.env["CELLSYNC_URL"] = urls = ",".join(node.url for node in nodes)
    process, proxy = nginx(rig.dir, [node.port for node in nodes])
    stack.callback(process.kill)
    nodes[0].call("PUT", "/v1/collection", {"dim": DIM, "metric": metric})
    for region in ("share", "hold"):
        (
            nodes[0].call("PUT", f"/v1/regions/{region}", {"captures": region}),
            rig.load(region, np.array([*map(vector, range(BASE))])),
        )
    tablets = []
    for n, release in enumerate(["new"] * 4 + ["0.4.0"] * 2):
        token, power = (
            rig.cli("enroll", f"t{n}", "--region", region := ("share", "hold")[(n + seed) % 2]),
            disk(f"d{n}") if release == "new" else None,
        )
        path = (power.path if power else rig.dir) / f"t{n}"
        tablets.append(
            helper.server(
                Tablet,
                f"t{n}",
                ["device", "--dir", path, "--cloud", proxy if n % 3 == 0 else urls],
                release,
                CELLSYNC_TOKEN=token,
            )
        )
        vars(tablets[-1]).update(name=f"t{n}", region=region, power=power, path=path)
    end = now() + seconds

    def look(t, **sent):
        ask(
            t,
            "look",
            "/v1/count",
            {"by": "b"},
            lambda a: a | {"groups": [[g["value"], g["count"]] for g in a["groups"]]},
            region=t.region,
            **sent,
        )
        ask(t, "status", "/v1/status")

    def app(t):
        made = []
        while now() < end:
            if made and random.random() < 0.4:
                batch, size = made.pop(random.choice((-1, random.randrange(len(made)))))
                ask(t, "delete", "/v1/delete", {"ids": ids(t.name, batch, size)}, batch=batch)
            else:
                batch, size = next(batches), random.choice((1, 1, 3, 10, 10, 70, 300))
                records = [
                    {"key": str(n), "vector": vector(n), "payload": {"b": batch}}
                    for n in range(batch * 1000, batch * 1000 + size)
                ]
                made += [(batch, size)] * bool(
                    ask(
                        t,
                        "add",
                        "/v1/add",
                        {"records": records},
                        lambda _: {},
                        batch=batch,
                        size=size,
                        region=t.region,
                    )
                )
            look(t), time.sleep(random.random() * 0.25)

    def office(region):
        made = []
        while now() < end:
            path, node = f"/v1/regions/{region}/changes", random.choice(nodes)
            if made and random.random() < 0.4:
                ask(
                    node,
                    "delete",
                    path,
                    {"delete": ids("o", batch := made.pop(random.randrange(len(made))), 20)},
                    batch=batch,
                )
            else:
                records = [
                    {"id": i, "vector": vector(int(i[2:])), "payload": {"b": int(i[2:]) // 1000}}
                    for i in ids("o", next(batches), 20)
                ]
                batch = records[0]["payload"]["b"]
                made += [batch] * bool(
                    ask(node, "add", path, {"upsert": records}, batch=batch, size=20, region=region)
                )
            time.sleep(0.15)

    def fail(power, servers, pause):
        while time.sleep(random.uniform(0.05, pause)) or now() < end:
            t0 = now()
            power and power.cut(), [server.kill() for server in servers], power and power.boot()
            try:
                [server.start() for server in servers]
            except RuntimeError as error:
                return history.write("no_start", "test", error=str(error))
            [
                history.write("power_loss" if power else "kill", server.log.stem, t0)
                for server in servers
            ]
        return None

    jobs = (
        [(app, t) for t in tablets]
        + [(fail, t.power, [t], 5) for t in tablets]
        + [(fail, store, nodes, 14), (office, "share"), (office, "hold")]
    )
    threads = [threading.Thread(target=job, args=args) for job, *args in jobs]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    (
        [ask(t, "sync", "/v1/sync", {"timeout_s": 100}) for t in tablets * 2],
        [look(t, last=True) for t in tablets],
    )
    for region in ("share", "hold"):
        rows = [(int(id_.split("/")[1]), bits) for id_, bits in nodes[0].feed(region)]
        history.write(
            "feed",
            region,
            fed=[n for n, _ in rows],
            exact=all(vector(n).tobytes() == bits for n, bits in rows),
        )
        rows = helper.call(nodes[0], "GET", f"/v1/regions/{region}/export")
        matrix = np.float32([row["vector"] for row in rows])
        norms = np.linalg.norm(matrix, axis=1)
        for t in (t for t in tablets if t.region == region):
            got = []
            for query in map(vector, range(10**9, 10**9 + 100)):
                scores = {
                    "dot": matrix @ query,
                    "cosine": matrix @ query / norms,
                    "l2": 2 * (matrix @ query) - norms**2,
                }[metric]
                got.append(
                    len({rows[n]["id"] for n in np.argsort(-scores)[:10]} & set(t.ids(query))) / 10
                )
            history.write(
                "recall",
                t.name,
                metric=metric,
                recall=float(np.mean(got)),
                judged=region == "share",
            )
    for what in [[t.path] for t in tablets[:4]] + [["--store", store.path / "s"]]:
        [server.kill() for server in rig.servers]
        history.write("verify", "test", said=attempt(rig, "verify", *what))
    (folder / "record.jsonl").unlink()


def check(history):
    checked, broken, of = Counter(), defaultdict(list), defaultdict(list)

    def hold(name, holds, *why):
        checked[name] += 1
        holds or broken[name].append(why)

    [of[call["op"]].append(call) for call in history]
    adds, deletes = ({c["batch"]: c for c in of[op]} for op in ("add", "delete"))
    fed, named, at_version = Counter(n for c in of["feed"] for n in c["fed"]), {}, {}
    sizes = Counter(n // 1000 for n in fed)
    hold(
        "fed at most once, bit for bit",
        max(fed.values()) == 1 and all(c["exact"] for c in of["feed"]),
    )
    for batch, add in adds.items():
        if add["who"][0] == "t":
            hold(
                "fed whole, if it was saved",
                sizes[batch] in (add["size"], add["size"] * (add["st"] == 200)),
                add,
                sizes[batch],
            )
    for look in (c for c in of["look"] if c["st"] == 200):
        who, has, version = (
            look["who"],
            dict(look["groups"]),
            look["versions"].get(look["region"], -1),
        )
        if (
            any(
                f["who"] == who and f["t0"] < look["t1"] and look["t0"] < f["t1"]
                for f in of["power_loss"]
            )
            and not look["complete"]
        ):
            continue  # its disk had gone, and it said so
        hold(
            "versions only grow",
            version >= named.get(who, -1),
            who,
            version,
            named.get(who),
            look["t0"],
        )
        named[who] = version
        for batch, add in ((b, a) for b, a in adds.items() if a["region"] == look["region"]):
            delete, count = deletes.get(batch, {"t0": INF, "st": 0}), has.get(batch, 0)

            def covers(write):
                if write["st"] == 200:
                    return (
                        write["t1"] < look["t0"]
                        if write["who"] == who
                        else write.get("version", INF) <= version
                        or ("last" in look and look["region"] == "share")
                    )
                return None

            if covers(add) and (delete["t0"] > look["t1"] or version < delete.get("version", -1)):
                hold(
                    "a saved write is searched",
                    count == add["size"],
                    who,
                    look["t0"],
                    version,
                    count,
                    add,
                )
            elif (
                covers(delete)
                or add["t0"] > look["t1"]
                or (look["region"] == "hold" and add["who"] not in (who, "n0", "n1"))
            ):
                hold(
                    "a deleted or held record isn't",
                    not count,
                    who,
                    look["t0"],
                    version,
                    count,
                    add,
                    delete,
                )
            elif add["who"] in (who, "n0", "n1"):
                hold(
                    "a write is whole or absent",
                    count in (0, add["size"]),
                    who,
                    look["t0"],
                    count,
                    add,
                    delete,
                )
            if add["who"] != who and version >= 0:
                hold(
                    "a version is the same for all",
                    at_version.setdefault((look["region"], version, batch), count) == count,
                    who,
                    version,
                    batch,
                )
    for c in of["status"] + of["look"] + of["add"] + of["delete"] + of["sync"]:
        is_down = c["st"] != 200 and any(
            f["who"] == c["who"] and f["t0"] < c["t1"] and c["t0"] < f["t1"]
            for f in of["power_loss"] + of["kill"]
        )
        hold(
            "it answers, with no damage",
            is_down or (c["st"] == 200 and not c.get("damage") and not c.get("overruled_writes")),
            str(c)[:600],
        )
    [hold("recall", c["recall"] >= 0.95, c) for c in of["recall"] if c["judged"]]
    [hold("all verifies", c["said"][0] == 0, c) for c in of["verify"]]
    hold("all start", not of["no_start"], of["no_start"])
    print(
        dict(checked),
        dict(Counter(c["who"] for c in of["power_loss"])),
        len(fed),
        "captures",
        [(c["metric"], round(c["recall"], 3)) for c in of["recall"] if c["judged"]],
    )
    [print("BROKEN", name, len(whys), whys[:2]) for name, whys in broken.items()]
    return bool(broken)


if __name__ == "__main__":
    (folder := Path(sys.argv[1])).mkdir(parents=True)
    with Rig() as rig, contextlib.ExitStack() as stack:
        play(rig, folder, int(sys.argv[2]), float((sys.argv[3:] or [70])[0]), stack)
    sys.exit(check(read(folder)))
