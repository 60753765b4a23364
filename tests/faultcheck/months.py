"""Plays months of a small fleet, one step at a time, and holds every answer against an exact model.

usage: months.py NEW_FOLDER SEED [STEPS]    with tests/faults/lib on PYTHONPATH, and
CELLSYNC_0_4_0_BIN

Days pass by libfaketime. Nodes and tablets begin on the release before and are upgraded. Capture
modes change, tablets move, published blobs
are damaged, and the store is restored with --lost-store or --accept-loss. Last, deleted records
must be erased. LEAVE names deeds to leave out.
It stops at the first wrong answer, with exit 1. NEW_FOLDER/record.jsonl has each call and answer.
"""

import http.client
import json
import os
import random
import secrets
import shutil
import sys
import time
import urllib.error
import urllib.request
from collections import Counter
from pathlib import Path
from types import SimpleNamespace as Thing
from urllib.parse import quote

import numpy as np
from boots import faketime_library
from bucket import attempt
from net import reserve_port
from rig import Node, Rig, Tablet, binary

DIM, RELEASES = (
    16,
    {
        "new": binary(),
        "0.4.0": os.environ["CELLSYNC_0_4_0_BIN"],
    },
)
DEEDS = {
    "add": 16,
    "delete": 6,
    "correct": 7,
    "retry": 3,
    "sync": 16,
    "restart": 4,
    "upgrade": 0.5,
    "upsert": 6,
    "remove": 5,
    "patch": 5,
    "promote": 6,
    "load": 2,
    "rollback": 3,
    "mode": 2,
    "move": 2,
    "days": 2,
    "backup": 3,
    "restore": 1,
    "lose": 1.5,
    "damage": 1.5,
    "kill_node": 2,
    "unindex": 1,
    "retrain": 0.5,
    "seed": 1,
    "lose_reply": 4,
    "snapshot": 2,
    "put_back": 1.5,
    "replace": 0.7,
    "wipe": 0.7,
    "clear": 0.7,
}
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def vector(uid):
    return (np.random.default_rng(uid).integers(-500, 500, DIM) / 256).tolist()


def payload(uid):
    return {"w": uid, "mark": random.Random(uid).randbytes(12).hex()}


class WrongAnswerError(Exception):
    pass


class Months:
    def __init__(self, rig, folder, seed):
        self.rig, self.random, self.record, self.checked = (
            rig,
            random.Random(seed),
            open(folder / "record.jsonl", "w"),  # noqa: PTH123, SIM115
            Counter(),
        )
        self.day, self.uid, self.stores, self.saved, self.tablets = 0, 0, 0, None, []
        self.modes, self.logs, self.marks, self.acked = (
            {"a": "share", "b": "hold"},
            {"a": [], "b": []},
            {"a": [], "b": []},
            set(),
        )
        self.cleared = set()
        self.metric, self.keep = (
            self.random.choice(("cosine", "l2", "dot")),
            self.random.choice((200_000, 200_000, 4)),
        )

    def say(self, *words):
        print(f"day {self.day}:", *words, flush=True)

    def hold(self, check, holds, *why):
        self.checked[check] += 1
        if not holds:
            raise WrongAnswerError(check, *why)

    def call(self, server, method, path, body=None, ok=(200,)):
        key, data = secrets.token_hex(8), None if body is None else json.dumps(body).encode()
        for _ in range(100):
            to = server or random.choice(self.nodes)
            headers = {
                "Authorization": f"Bearer {to.key}",
                "Content-Type": "application/json",
                "Idempotency-Key": key,
            }
            try:
                reply = OPENER.open(
                    urllib.request.Request(to.url + path, data, headers, method=method), timeout=90
                )
            except urllib.error.HTTPError as error:
                reply = error
            text = reply.read().decode()
            print(
                json.dumps(
                    {
                        "day": self.day,
                        "to": to.log.stem,
                        "call": f"{method} {path}",
                        "body": body,
                        "st": reply.status,
                        "answer": text,
                    }
                ),
                file=self.record,
            )
            if server or reply.status not in (429, 503):
                break
            time.sleep(0.3)
        self.hold(
            "nothing valid is refused",
            reply.status in ok,
            to.log.stem,
            path,
            reply.status,
            text[:400],
        )
        return (
            [*map(json.loads, text.splitlines())] if path.endswith("export") else json.loads(text)
        )

    def command(self, *args):
        status, said = attempt(self.rig, *args, limit_s=200)
        self.hold("commands work", status == 0, args, said[-900:])

    def server(self, kind, name, args, release, **env):
        server = kind(
            args,
            self.rig.env | env,
            self.rig.env["CELLSYNC_ADMIN_KEY"],
            self.rig.dir / f"{name}.log",
        )
        server.port = reserve_port()
        server.url, server.args[0], server.args[-1] = (
            f"http://127.0.0.1:{server.port}",
            RELEASES[release],
            f"127.0.0.1:{server.port}",
        )
        self.rig.servers.append(server), server.start()
        return server

    # The model. A record is the uids of its vector and its payload.

    def state(self, region):
        records, held = {}, {}
        for e in (e for e in self.logs[region] if not e.undone and not e.absent):
            if e.kind == "clear":
                records, held = {}, {}
            elif e.kind == "held":
                held[e.id] = e.uid, e.uid
            elif e.kind == "patch":
                records |= {e.id: (records[e.id][0], e.uid)} if e.id in records else {}
            else:
                held.pop(e.id, None), records.pop(e.id, None)
                records |= {e.id: (e.uid, e.uid)} if e.uid else {}
        return records, held

    def log(self, region, kind, id_, uid=None, by=None, version=None):
        self.logs[region].append(
            Thing(
                kind=kind,
                id=id_,
                uid=uid,
                by=by,
                version=version,
                undone=False,
                absent=False,
                day=self.day,
            )
        )

    def view(self, t):
        view = dict(t.synced)
        for region, id_, uid in t.pending:
            view = (
                view | {(region, id_): (uid, uid)}
                if uid
                else {key: v for key, v in view.items() if key[1] != id_}
            )
        return view

    def next(self):
        self.uid += 1
        return self.uid

    # The checks.

    def searched(self, server, path):
        query = np.array(vector(10**6 + random.randrange(999)))
        found = self.call(server, "POST", path, {"vector": query.tolist(), "k": 1000})
        return query, found, {(h["region"], h["id"]): h for h in found["hits"]}

    def same(self, check, who, has, wanted, spare=()):
        wrong = {
            key: (has.get(key, {}).get("payload", {}).get("w"), wanted.get(key))
            for key in {*has, *wanted} - set(spare)
            if has.get(key, {}).get("payload")
            != (payload(wanted[key][1]) if key in wanted else None)
        }
        self.hold(check, not wrong, who, "has, and should have:", wrong)

    def scores(self, query, hits, wanted, spare=()):
        for key in set(hits) - set(spare):
            v = np.array(vector(wanted[key][0]))
            scale = np.linalg.norm(v) * np.linalg.norm(query)
            true, unit = {
                "cosine": (v @ query / scale, 1),
                "dot": (v @ query, scale),
                "l2": (((v - query) ** 2).sum(), 2 * scale),
            }[self.metric]
            self.hold(
                "scores are right",
                abs(hits[key]["score"] - true) <= 0.06 * unit,
                key,
                hits[key],
                true,
            )

    def look(self, t):
        (query, found, hits), wanted = self.searched(t, "/v1/search"), self.view(t)
        spare = t.spare - {key for key in t.spare if any(key[1] == w[1] for w in t.pending)}
        self.same(f"a tablet of {t.release} has just its records", t.name, hits, wanted, spare)
        self.scores(query, hits, wanted, spare)
        status = self.call(t, "GET", "/v1/status")
        self.hold(
            "the status is true",
            status["count"] == len(found["hits"]) == len(hits)
            and found["complete"]
            and not status["damage"]
            and bool(status["pending"]) == bool(t.pending),
            t.name,
            status,
            len(hits),
        )
        self.hold(
            "versions only grow",
            all(v >= t.versions.get(r, 0) for r, v in found["versions"].items()),
            t.name,
        )
        t.versions = found["versions"]
        if t.release == "new" and hits:
            key, hit = random.choice(list(hits.items()))
            for ask in (
                {"filter": {"w": hit["payload"]["w"]}, "vector": vector(1)},
                {"text": hit["payload"]["mark"]},
            ):
                got = self.call(t, "POST", "/v1/search", ask)["hits"]
                self.hold(
                    "fields and words find it",
                    got and (got[0]["region"], got[0]["id"]) == key,
                    t.name,
                    key,
                    ask,
                    got[:2],
                )
            got = self.call(t, "GET", f"/v1/records/{quote(key[1], safe='')}?region={key[0]}")
            self.hold(
                "get agrees",
                got["payload"] == hit["payload"]
                and (
                    key in spare
                    or "vector" not in got
                    or np.float32(got["vector"]).tolist() == vector(wanted[key][0])
                ),
                t.name,
                got,
            )

    def feed(self, region):
        after, rows = "", []
        while (page := self.call(None, "GET", f"/v1/regions/{region}/captures{after}"))["captures"]:
            after, rows = "?after=" + quote(page["next"]), rows + page["captures"]
        return rows, page["next"]

    def audit(self):
        for region in self.modes:
            wanted = {(region, id_): v for id_, v in self.state(region)[0].items()}
            rows = {
                (region, r["id"]): r for r in self.call(None, "GET", f"/v1/regions/{region}/export")
            }
            self.same("the cloud has just its records", "export", rows, wanted)
            self.hold(
                "vectors are exact",
                not (
                    wrong := [
                        key
                        for key, r in rows.items()
                        if r["vector"] != vector(wanted[key][0])
                        and (np.float32(r["vector"]) != vector(wanted[key][0])).any()
                    ]
                ),
                wrong,
            )
            query, found, hits = self.searched(None, f"/v1/regions/{region}/search")
            (
                self.same("the cloud has just its records", "search", hits, wanted),
                self.scores(query, hits, wanted),
            )
            self.marks[region].append((self.day, found["versions"][region]))
            fed = Counter(row["payload"]["w"] for row in self.feed(region)[0])
            for e in (
                e
                for e in self.logs[region]
                if e.by and e.uid and not e.absent and e.uid not in self.cleared
            ):
                is_due = self.day - e.day < 30 or (e.kind == "held" and e.uid not in self.acked)
                self.hold(
                    "fed once, for the retention", is_due <= fed[e.uid] <= 1, region, e, fed[e.uid]
                )

    # Tablets.

    def own(self, t):
        keys = sorted(
            key
            for key in set(self.view(t)) - t.spare
            if key[0] == t.regions[0] and key[1].startswith(t.name + "/")
        )
        return self.random.choice(keys)[1] if keys else None

    def put(self, t, id_, uid):
        self.call(
            t,
            "POST",
            "/v1/add",
            {
                "records": [
                    {"key": id_.split("/")[1], "vector": vector(uid), "payload": payload(uid)}
                ]
            },
        )

    def add(self, t, _, id_=None):
        uid = self.next()
        self.say("add", id_ := id_ or f"{t.name}/key{uid}z", uid, t.regions[0])
        self.put(t, id_, uid), t.pending.append((t.regions[0], id_, uid))

    def delete(self, t, _):
        if not t.is_behind and (id_ := self.own(t)):
            self.say("delete", id_)
            (
                self.call(t, "POST", "/v1/delete", {"ids": [id_]}),
                t.pending.append((t.regions[0], id_, None)),
            )
            return id_
        return None

    def correct(self, t, _):
        if id_ := self.delete(t, _):
            self.add(t, _, id_)

    def retry(self, t, _):
        if (
            (id_ := self.own(t))
            and t.born == "new"
            and len({*(uids := self.view(t)[t.regions[0], id_])}) == 1
        ) and any(e.uid == uids[0] and e.by for e in self.logs[t.regions[0]]):
            self.say("retry", id_), self.put(t, id_, uids[0])

    def sync(self, t, _=None):
        self.say("sync", t.name, t.release, t.pending, self.modes)
        self.call(t, "POST", "/v1/sync", {"timeout_s": 60})
        for e in (e for e in self.absent() if e.by == t.name):
            e.absent = False
        for region, id_, uid in t.pending[t.logged :]:
            self.log(
                region, "held" if uid and self.modes[region] == "hold" else "put", id_, uid, t.name
            )
        t.is_behind, t.logged, t.pending, t.regions, t.synced, t.spare = (
            False,
            0,
            [],
            t.assigned,
            {},
            set(),
        )
        for region in t.regions:
            records, held = self.state(region)
            held = {
                id_: v
                for id_, v in held.items()
                if id_.startswith(t.name + "/") and v[0] not in t.forgot
            }
            t.synced |= {(region, id_): v for id_, v in (records | held).items()}
            newest = [e.uid for e in self.logs[region] if e.by == t.name and e.uid][-self.keep :]
            t.spare |= {
                (region, id_) for id_, v in held.items() if v[0] not in newest or id_ in t.excused
            }

    def absent(self):
        """What a restore has lost, until its tablet sends it again."""
        return [e for log in self.logs.values() for e in log if e.absent]

    def copy(self, source, target):
        (
            shutil.rmtree(self.rig.dir / target, ignore_errors=True),
            shutil.copytree(self.rig.dir / source, self.rig.dir / target),
        )

    def lose_reply(self, t, _):
        """The cloud has the tablet's writes, and the tablet hasn't heard of it."""
        if t.release == "new" and not self.absent():
            self.say("lose the reply", t.name), t.kill(), self.copy(t.name, "aside"), t.start()
            before = {name: vars(t)[name] for name in ("pending", "regions", "synced", "spare")}
            self.sync(t), t.kill(), self.copy("aside", t.name), t.start()
            vars(t).update(before, logged=len(before["pending"]))

    def forget(self, t, since=0):
        t.forgot |= {
            e.uid
            for log in self.logs.values()
            for e in log
            if e.by == t.name and e.uid and e.uid > since
        } - {w[2] for w in t.pending}
        self.saved and vars(self.saved).update(is_plain=False)

    def snapshot(self, t, _):
        if t.release == "new":
            (
                self.sync(t),
                self.say("snapshot", t.name),
                t.kill(),
                self.copy(t.name, t.name + ".old"),
                t.start(),
            )
            t.old = self.uid, set(t.forgot)

    def put_back(self, t, _):
        if t.old and not self.absent():
            self.say("put back", t.name), t.kill(), self.copy(t.name + ".old", t.name), t.start()
            t.pending, t.forgot = [], set(t.old[1])
            self.forget(t, t.old[0]), self.sync(t)

    def replace(self, t, _):
        if t.release == "new" and not self.absent():
            self.say("replace", t.name), t.kill(), shutil.rmtree(self.rig.dir / t.name), t.start()
            t.pending = []
            self.forget(t), self.sync(t)

    def wipe(self, t, _):
        if t.release == "new" and not self.absent():
            (
                self.say("wipe", t.name),
                self.call(None, "DELETE", f"/v1/devices/{t.name}?wipe=true"),
                self.call(t, "POST", "/v1/sync", {}, (502,)),
            )
            t.env["CELLSYNC_TOKEN"] = self.call(
                None,
                "POST",
                "/v1/devices",
                {"devices": [{"name": t.name, "regions": t.assigned, "replace": True}]},
            )["tokens"][0]
            t.restart(), self.forget(t), self.sync(t)

    def clear(self, _, region):
        if all(t.release == "new" and not t.is_behind for t in self.tablets) and not self.absent():
            [
                self.call(
                    None, "PUT", f"/v1/devices/{t.name}", {"regions": ["ab".replace(region, "")]}
                )
                for t in self.tablets
            ]
            (
                self.say("delete the region", region),
                self.ack(region),
                self.call(None, "DELETE", f"/v1/regions/{region}"),
            )
            self.call(
                None,
                "PUT",
                f"/v1/regions/{region}",
                {"captures": self.modes[region], "keep_captures": self.keep},
            )
            [
                self.call(None, "PUT", f"/v1/devices/{t.name}", {"regions": t.assigned})
                for t in self.tablets
            ]
            self.cleared |= {e.uid for e in self.logs[region]}
            (
                self.log(region, "clear", None),
                self.marks[region].clear(),
                self.saved and vars(self.saved).update(is_plain=False),
            )

    def restart(self, t, _):
        self.say("restart", t.name), t.restart()

    def unindex(self, t, _):
        if t.release == "new":
            (
                self.say("unindex", t.name),
                t.kill(),
                shutil.rmtree(self.rig.dir / t.name / "index"),
                t.start(),
                self.sync(t),
            )

    def seed(self, t, _):
        if t.release == "new":
            self.say("seed", t.name), t.kill()
            self.command(
                "bundle", "--region", t.regions[0], path := self.rig.dir / f"bundle{self.next()}"
            )
            t.args += ["--seed", str(path)]
            t.start(), self.sync(t)
            del t.args[-2:]

    def upgrade(self, t, _):
        self.say("upgrade", t.name)
        t.release, t.args[0] = "new", RELEASES["new"]
        t.restart()

    def move(self, t, region):
        if t.release == "new":
            t.assigned = [region] + [
                other for other in self.modes if other != region and self.random.random() < 0.3
            ]
            (
                self.say("move", t.name, t.assigned),
                self.call(None, "PUT", f"/v1/devices/{t.name}", {"regions": t.assigned}),
            )

    # The back office.

    def target(self, region):
        ids = sorted({e.id for e in self.logs[region] if e.by} - self.unsettled())
        id_ = (
            self.random.choice(ids)
            if ids and self.random.random() < 0.7
            else f"{region}{self.random.randrange(8)}"
        )
        return self.touch(id_)

    def unsettled(self):
        """A known issue: what a tablet had yet to send at a lossy restore may lose to the back
        office."""
        return {w[1] for t in self.tablets if t.is_behind for w in t.pending}

    def touch(self, id_):
        """An earlier release's tablet doesn't search a held capture again once the write that
        ended it is undone."""
        [t.excused.add(id_) for t in self.tablets if t.release != "new"]
        return id_

    def change(self, region, kind, id_, uid, **body):
        version = self.call(None, "POST", f"/v1/regions/{region}/changes", body)["version"]
        (
            self.say(*body, "by the office", region, id_, uid, "version", version),
            self.log(region, kind, id_, uid, version=version),
        )

    def upsert(self, _, region):
        id_, uid = self.target(region), self.next()
        self.change(
            region,
            "put",
            id_,
            uid,
            upsert=[{"id": id_, "vector": vector(uid), "payload": payload(uid)}],
        )

    def remove(self, _, region):
        self.change(region, "put", id_ := self.target(region), None, delete=[id_])

    def patch(self, _, region):
        if (
            (id_ := self.target(region)) in (state := self.state(region))[0]
            and id_ not in state[1]
            and all(e.id != id_ for e in self.absent())
        ):
            self.change(
                region,
                "patch",
                id_,
                uid := self.next(),
                patch=[{"id": id_, "payload": payload(uid)}],
            )

    def load(self, _, region, ids=None):
        rows = {id_: self.next() for id_ in ids or (self.target(region) for _ in range(3))}
        (path := self.rig.dir / "rows.jsonl").write_text(
            "".join(
                json.dumps({"id": i, "vector": vector(u), "payload": payload(u)}) + "\n"
                for i, u in rows.items()
            )
        )
        self.command("import", "--region", region, "--overwrite", path)
        version = self.call(None, "GET", f"/v1/regions/{region}")["version"]
        self.say("import", region, not ids and rows, "version", version)
        [self.log(region, "put", id_, uid, version=version) for id_, uid in rows.items()]

    def promote(self, _, region):
        held, (rows, cursor) = self.state(region)[1], self.feed(region)
        if ids := sorted(
            {row["id"] for row in rows} - self.unsettled() - {e.id for e in self.absent()}
        ):
            ids = [*map(self.touch, self.random.sample(ids, min(3, len(ids))))]
            done = self.call(
                None, "POST", f"/v1/regions/{region}/promote", {"ids": ids, "cursor": cursor}
            )
            self.say("promote", region, done)
            self.hold(
                "promote takes just the live held captures",
                set(done["promoted"]) == set(ids) & set(held),
                done,
                {i: held.get(i) for i in ids},
            )
            [
                self.log(region, "put", id_, held[id_][0], version=done["version"])
                for id_ in done["promoted"]
            ]
        self.ack(region) if self.random.random() < 0.4 else None

    def ack(self, region):
        rows, cursor = self.feed(region)
        (
            self.say("ack", region),
            self.call(None, "POST", f"/v1/regions/{region}/captures/ack", {"cursor": cursor}),
        )
        self.acked |= {row["payload"]["w"] for row in rows}

    def rollback(self, _, region):
        if versions := sorted({v for day, v in self.marks[region] if self.day - day < 7}):
            target = self.random.choice(versions)
            self.say("rollback", region, "to", target)
            version = self.call(
                None, "POST", f"/v1/regions/{region}/rollback", {"version": target}
            )["version"]
            for e in (e for e in self.logs[region] if e.version and e.version > target):
                e.undone = True
            self.marks[region] = [(day, v) for day, v in self.marks[region] if v <= target] + [
                (self.day, version)
            ]

    def mode(self, _, region):
        if self.absent():
            return
        self.modes[region] = "hold" if self.modes[region] == "share" else "share"
        (
            self.say("mode", self.modes),
            self.call(None, "PUT", f"/v1/regions/{region}", {"captures": self.modes[region]}),
        )
        if self.saved and self.saved.has_old:  # a known issue
            self.saved.is_plain = False

    def retrain(self, *_):
        self.say("retrain", self.call(None, "POST", "/v1/retrain", {}))

    # The cloud.

    def days(self, *_, days=None):
        for _ in range(int(2 * (days or self.random.choice((0.5, 1, 1, 2, 3, 6, 8, 12))))):
            self.day += 0.5
            (
                (self.rig.dir / "draft").write_text(f"+{int(self.day * 86400)}\n"),
                (self.rig.dir / "draft").replace(self.rig.dir / "time"),
            )
            time.sleep(0.6)
        self.say("days have passed"), time.sleep(1)

    def kill_node(self, *_):
        self.say("kill a node"), self.random.choice(self.nodes).restart()

    def damage(self, _, region):
        self.audit()
        before = set((self.store / "published" / region).rglob("*"))
        self.upsert(_, region), self.audit()
        [node.kill() for node in self.nodes]
        if new := sorted(
            p
            for p in set((self.store / "published" / region).rglob("*")) - before
            if p.is_file() and "blobs" in str(p) and p.stat().st_size
        ):
            path = random.choice(new)
            data = bytearray(sound := path.read_bytes())
            data[random.randrange(len(data))] ^= 4
            path.unlink() if (is_gone := random.random() < 0.5) else path.write_bytes(data)
            self.say("damage", path.relative_to(self.store), is_gone)
            self.checked["damaged blobs"] += 1
        [node.start() for node in self.nodes]
        self.sync(_), self.look(_)
        for turn in range(
            40
        ):  # a known bug: the reads that meet the damage fail, and only start the repair
            try:
                self.audit()
                break
            except (WrongAnswerError, http.client.IncompleteRead) as error:
                if isinstance(error, WrongAnswerError) and 500 not in error.args:
                    raise
                self.checked["reads that failed before a repair"] += 1
                self.hold("a blob is made again", turn < 39, repr(error)), time.sleep(0.5)
        new and path.write_bytes(sound)  # in case nobody has met it, as a backup would refuse it

    def place(self):
        self.stores += 1
        return self.rig.dir / f"store{self.stores}"

    def backup(self, *_):
        [self.sync(t) for t in self.tablets if t.is_behind]
        is_snapshot = self.random.random() < 0.4
        path = (
            self.saved.path
            if self.saved and not (is_snapshot or self.saved.is_snapshot)
            else self.place()
        )
        if self.say("backup", "by a snapshot" * is_snapshot) or is_snapshot:
            (
                [node.kill() for node in self.nodes],
                shutil.copytree(self.store, path),
                [node.start() for node in self.nodes],
            )
        else:
            self.command("backup", "--store", self.store, path)
        self.saved = Thing(
            path=path,
            is_snapshot=is_snapshot,
            day=self.day,
            is_plain=True,
            has_old=any(t.release != "new" for t in self.tablets),
            undone={r: [e.undone for e in log] for r, log in self.logs.items()},
        )

    def go_back(self, *flags):
        self.say("restore", *flags), [node.kill() for node in self.nodes]
        self.command("restore", "--store", self.saved.path, *flags)
        self.checked[f"restores with {flags[0]}"] += 1
        self.store, self.saved, self.marks = (
            self.saved.path,
            None,
            {region: [] for region in self.modes},
        )
        for node in self.nodes:
            node.args[3] = str(self.store)
            node.start()

    def restore(self, *_):
        if self.saved and self.day - self.saved.day < 29:
            for region, log in self.logs.items():
                for e in log[len(self.saved.undone[region]) :]:
                    e.undone |= bool(e.uid and not e.by)
            if self.saved.is_snapshot and "written" not in os.environ.get(
                "LEAVE", ""
            ):  # it takes writes before anyone notices
                for n, node in enumerate(self.nodes):
                    node.kill(), shutil.rmtree(self.rig.dir / f"n{n}")
                    node.args[3] = str(self.saved.path)
                self.say("serve the snapshot"), [node.start() for node in self.nodes]
                [self.random.choice((self.upsert, self.remove))(None, region) for region in "ab"]
            self.go_back("--lost-store", self.store)

    def lose(self, *_):
        if (
            self.saved
            and self.saved.is_plain
            and self.day - self.saved.day < 7
            and not any(t.logged for t in self.tablets)
        ):
            for region, log in self.logs.items():
                for n, e in enumerate(log):
                    e.undone = was[n] if n < len(was := self.saved.undone[region]) else not e.by
                    e.absent = n >= len(was) and bool(e.by)
            ends = {region: len(was) for region, was in self.saved.undone.items()}
            self.go_back("--accept-loss")
            if any(
                e.by and e.uid and e.kind == "put" and self.modes[r] == "hold"
                for r, log in self.logs.items()
                for e in log[ends[r] :]
            ):
                self.modes = dict.fromkeys(
                    self.modes, "share"
                )  # a region that holds would hold the resends that it had shared
            [
                self.call(None, "PUT", f"/v1/regions/{region}", {"captures": mode})
                for region, mode in self.modes.items()
            ]
            for t in self.tablets:
                t.is_behind = True
                [
                    self.call(None, "PUT", f"/v1/devices/{t.name}", {"regions": r})
                    for r in (["a"], ["b"], t.assigned)
                    if t.release == "new"
                ]
                t.release == "new" or self.sync(t)

    def stored(self, uids, store=None):
        data = b"".join(
            path.read_bytes() for path in (store or self.store).rglob("*") if path.is_file()
        )
        live = {id_ for region in self.modes for part in self.state(region) for id_ in part}
        named = {
            e.uid
            for log in self.logs.values()
            for e in log
            if e.by and e.id not in live and e.id[3:].encode() in data
        }
        return {
            uid
            for uid in uids
            if uid in named
            or payload(uid)["mark"].encode() in data
            or np.float32(vector(uid)).tobytes() in data
        }

    def erasure(self):
        [self.sync(t) for t in self.tablets], [self.ack(region) for region in self.modes]
        live = {
            uid
            for region in self.modes
            for part in self.state(region)
            for uids in part.values()
            for uid in uids
        }
        ended = {e.uid for log in self.logs.values() for e in log if e.uid} - live
        self.checked["ended records seen in the store"] = len(self.stored(ended))
        self.command("backup", "--store", self.store, backup := self.place())
        self.days(days=46), time.sleep(3), [node.kill() for node in self.nodes]
        left = self.stored(ended)
        self.hold(
            "deleted records are erased",
            not left,
            [e for log in self.logs.values() for e in log if e.uid in left][:5],
            len(left),
        )
        (
            self.command("backup", "--store", self.store, backup),
            self.hold("an update erases them too", not (left := self.stored(ended, backup)), left),
        )
        (
            [node.start() for node in self.nodes],
            self.audit(),
            [(self.look(t), self.sync(t), self.look(t)) for t in self.tablets],
        )

    def play(self, steps):
        rig = self.rig
        (rig.dir / "time").write_text("+0\n")
        rig.env |= {
            "LD_PRELOAD": faketime_library(),
            "FAKETIME_TIMESTAMP_FILE": str(rig.dir / "time"),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DISABLE_SHM": "1",
            "CELLSYNC_LOCAL_KEY": rig.env["CELLSYNC_ADMIN_KEY"],
        }
        self.store, first, dtype = (
            self.place(),
            self.random.choice(list(RELEASES)),
            self.random.choice(("f32", "f32" if self.metric == "l2" else "f16")),
        )
        releases = self.random.choice((["new"] * 3, ["new", "0.4.0", "0.4.0"]))
        self.say("nodes of", first, "tablets of", releases, self.metric, dtype, "keep", self.keep)
        self.nodes = [
            self.server(
                Node, f"n{n}", ["cloud", "--store", self.store, "--cache", rig.dir / f"n{n}"], first
            )
            for n in range(2)
        ]
        rig.env["CELLSYNC_URL"] = urls = ",".join(node.url for node in self.nodes)
        self.call(
            None, "PUT", "/v1/collection", {"dim": DIM, "metric": self.metric, "dtype": dtype}
        )
        for region, mode in self.modes.items():
            self.call(
                None, "PUT", f"/v1/regions/{region}", {"captures": mode, "keep_captures": self.keep}
            )
            self.load(None, region, [f"{region}{n}" for n in range(20)])
        for n, release in enumerate(releases):
            regions = ["ab"[(n + self.random.randrange(2)) % 2]]
            token = self.call(
                None, "POST", "/v1/devices", {"devices": [{"name": f"t{n}", "regions": regions}]}
            )["tokens"][0]
            born = min(release, first)
            t = self.server(
                Tablet,
                f"t{n}",
                ["device", "--dir", rig.dir / f"t{n}", "--cloud", urls, "--manual-sync"],
                born,
                CELLSYNC_TOKEN=token,
            )
            vars(t).update(
                name=f"t{n}",
                release=born,
                born=born,
                regions=regions,
                assigned=regions,
                pending=[],
                versions={},
                excused=set(),
                logged=0,
                forgot=set(),
                old=None,
            )
            self.tablets.append(t), self.sync(t)
        for deed in self.random.choices(
            ("add", "add", "correct", "delete", "sync", "sync", "upsert"), k=25
        ):
            getattr(self, deed)(self.random.choice(self.tablets), self.random.choice("ab"))
        for node in self.nodes:
            node.process.terminate(), node.process.wait()
            node.args[0] = RELEASES["new"]
            node.start(), self.audit(), self.sync(self.tablets[-1])
        self.days(days=1.5)
        [
            self.upgrade(t, None)
            for t, release in zip(self.tablets, releases, strict=False)
            if release == "new"
        ]
        deeds = {
            deed: weight * (1 if deed == "days" or weight > 6 else self.random.choice((1, 1, 4)))
            for deed, weight in DEEDS.items()
            if weight > 6 or self.random.random() < 0.75
        }
        for deed in self.random.choices(list(deeds), list(deeds.values()), k=steps):
            t, region = self.random.choice(self.tablets), self.random.choice("ab")
            if deed not in os.environ.get("LEAVE", "").split():
                getattr(self, deed)(t, region), self.look(t)
                self.audit() if deed in (
                    "rollback",
                    "restore",
                    "lose",
                    "days",
                ) or self.random.random() < 0.3 else None
        self.erasure() if self.random.random() < float(os.environ.get("ERASE", 0.25)) else None
        self.command("verify", "--store", self.store)
        self.lose_blob() if "LOSE_BLOB" in os.environ else None

    def lose_blob(self):
        """One that is too old to be made again. Tablets must go on."""
        self.days(days=10), [node.kill() for node in self.nodes]
        for region in self.modes:
            blobs = sorted(
                (self.store / "published" / region / "blobs").iterdir(),
                key=lambda path: path.stat().st_mtime,
            )
            self.say("lose", path := random.choice(blobs[-8:]), "of", len(blobs)), path.unlink()
        [node.start() for node in self.nodes]
        for deed in self.random.choices(
            (
                "add",
                "correct",
                "delete",
                "sync",
                "sync",
                "sync",
                "upsert",
                "remove",
                "replace",
                "unindex",
                "lose_reply",
            ),
            k=70,
        ):
            (
                getattr(self, deed)(
                    t := self.random.choice(self.tablets), self.random.choice("ab")
                ),
                self.look(t),
            )
        self.checked["blobs lost for good"] += 2


def main(folder, seed, steps="300"):
    (folder := Path(folder)).mkdir(parents=True)
    with Rig() as rig:
        months = Months(rig, folder, int(seed))
        try:
            months.play(int(steps))
        except WrongAnswerError as broken:
            print("BROKEN", *broken.args)
            (
                [server.kill() for server in rig.servers],
                shutil.copytree(rig.dir, folder / "disk", ignore=shutil.ignore_patterns("reserve")),
            )
            return 1
        finally:
            print("CHECKED", json.dumps(months.checked))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if 2 < len(sys.argv) < 5 else __doc__)
