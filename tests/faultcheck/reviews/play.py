"""Plays seeded lives of tablets and a back office on three failing nodes, and records every call.

    python3 play.py NEW_FOLDER SECONDS SEED        then        python3 judge.py NEW_FOLDER

It judges nothing. Settings: STORE (bucket or folder), LIVES (6 at a time), STEPS (70), GAP (seconds
between one node's faults, 0 for none), TWINS (the share of lives with two folders of one name).
With STORE=own each life has a node and a store of its own, which is backed up and restored with
`--lost-store`.
"""

import json
import multiprocessing
import os
import random
import re
import secrets
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path
from urllib.parse import quote

from cluster import Cluster, http_call
from judge import DIM, payload, serial, vector
from rig import Node, Tablet, binary


def setting(name, default):
    return type(default)(os.environ.get(name, default))


DEEDS = {
    "add": 16,
    "retry": 2,
    "delete": 6,
    "correct": 4,
    "sync": 16,
    "restart": 2,
    "upsert": 5,
    "office_delete": 4,
    "patch": 3,
    "promote": 9,
    "rollback": 5,
    "load": 2,
    "delete_by_filter": 2,
    "mode": 2,
    "keep": 2,
    "move": 2,
    "ack": 1,
    "race": 4,
    "forbidden": 1,
    "twin": 1,
    "promote_beside_sync": 3,
    "wipe": 0.7,
    "seed": 2,
    "restore": 5,
}


class UnknownOutcomeError(Exception):
    """A write's outcome is unknown, so the life ends."""


class Life:
    def __init__(self, cloud, number, seed):
        self.cloud, self.name, self.dice = cloud, f"t{number}", random.Random(f"{seed} {number}")
        self.regions = [f"r{number}{letter}" for letter in "abc"[: self.dice.choice((1, 2, 3))]]
        self.own = [f"{self.name}/k{n}" for n in range(self.dice.choice((3, 5, 8)))]
        self.ids = [*self.own, "p0", "p1", "p2"]
        self.dir = cloud["dir"] / self.name
        self.dir.mkdir()
        self.record = (cloud["dir"] / "logs" / f"{self.name}.jsonl").open("w")
        self.node = self.backup = None
        self.firsts, self.stays = {self.regions[0]}, self.dice.random() < 0.3
        self.lock, self.n, self.folders, self.is_over = threading.Lock(), 0, {}, False
        self.versions = {region: [] for region in self.regions}
        self.feeds, self.cursors = {}, {region: [] for region in self.regions}
        self.has_twins = self.dice.random() < setting("TWINS", 0.5)
        self.weights = [w * self.dice.choice((0.3, 1, 1, 2)) for w in DEEDS.values()]

    def note(self, what, t0, **more):
        with self.lock:
            print(json.dumps({"what": what, "t0": t0, "t1": time.time(), **more}), file=self.record)

    def next(self):
        with self.lock:
            self.n += 1
            return self.n

    def ask(self, method, path, body=None, key="admin", headers=None, is_write=False):
        """Sends a request to any nodes until one answers it for good."""
        headers = dict(headers or {}) | (
            {"Idempotency-Key": secrets.token_hex()} if is_write else {}
        )
        deadline, key = time.time() + 150, self.cloud[key]
        while time.time() < deadline:
            port, limit = random.choice(self.cloud["ports"]), random.choice((0.5, 2, 20))
            status, answer = http_call(port, key, method, path, body, headers, limit)
            if status == 500:
                self.note("500", time.time(), path=path, answer=answer)
            if status not in (0, 429) and status < 500:
                return status, answer
            time.sleep(0.05)
        self.note("no answer", time.time(), path=path, answer=answer)
        raise UnknownOutcomeError

    def office(self, what, region, method, path, body, key="admin", **more):
        t0 = time.time()
        status, answer = self.ask(method, f"/v1/regions/{region}{path}", body, key, is_write=True)
        self.note(what, t0, region=region, status=status, answer=answer, **more)

    def cli(self, *args):
        urls = [f"http://127.0.0.1:{port}" for port in self.cloud["ports"]]
        self.dice.shuffle(urls)
        env = self.cloud["env"] | {"CELLSYNC_URL": ",".join(urls)}
        how = {
            "env": env,
            "capture_output": True,
            "text": True,
            "timeout": 300,
            "stdin": subprocess.DEVNULL,
        }
        done = subprocess.run([binary(), *map(str, args)], **how)
        return done.returncode, done.stdout, done.stderr

    def open(self, folder, token):
        key, urls = secrets.token_hex(24), ",".join(self.cloud["urls"])
        env = self.cloud["env"] | {"CELLSYNC_TOKEN": token, "CELLSYNC_LOCAL_KEY": key}
        args = ["device", "--dir", self.dir / folder, "--cloud", urls]
        args += ["--manual-sync"] * (folder != "W")
        self.folders[folder] = Tablet(args, env, key, self.dir / f"{folder}.log")
        self.folders[folder].start()

    def local(self, folder, method, path, body=None, timeout=30):
        tablet = self.folders[folder]
        return http_call(tablet.port, tablet.key, method, path, body, timeout=timeout)

    def folder(self):
        return self.dice.choice([name for name in self.folders if name != "W"])

    def region(self):
        return self.first if self.dice.random() < 0.6 else self.dice.choice(self.regions)

    def some(self, ids):
        return self.dice.sample(ids, self.dice.choice((1, 1, 2, 3)))

    # What a tablet does.

    def add(self, folder=None, id=None, n=None):
        folder, id, t0 = folder or self.folder(), id or self.dice.choice(self.own), time.time()
        is_retry, n = bool(n), n or self.next()
        record = {"key": id.partition("/")[2], "vector": vector(n), "payload": payload(n)}
        status, answer = self.local(folder, "POST", "/v1/add", {"records": [record]})
        self.note(
            "add", t0, folder=folder, id=id, n=n, status=status, answer=answer, retry=is_retry
        )
        time.sleep(0.01)
        self.look_at(folder)

    def retry(self):
        folder = self.folder()
        _, page = self.local(folder, "POST", "/v1/list", {"own_captures": True})
        if whole := [
            it
            for it in page["records"]
            if "patch" not in it["payload"] and it["region"] in self.firsts
        ]:
            it = self.dice.choice(whole)
            self.add(folder, it["id"], it["payload"]["n"])

    def delete(self, folder=None, id=None):
        folder, id, t0 = folder or self.folder(), id or self.dice.choice(self.own), time.time()
        status, answer = self.local(folder, "POST", "/v1/delete", {"ids": [id]})
        self.note("delete", t0, folder=folder, id=id, status=status, answer=answer)
        time.sleep(0.01)
        self.look_at(folder)

    def correct(self):
        folder, id = self.folder(), self.dice.choice(self.own)
        self.delete(folder, id), self.add(folder, id)

    def sync(self, folder=None, looks=True):
        folder, t0 = folder or self.dice.choice([*self.folders, self.folder()]), time.time()
        tablet, fault = self.folders[folder], random.choice((None,) * 5 + ("kill", "pause", "stop"))
        if fault == "kill":
            timer = threading.Timer(random.choice((0.01, 0.05, 0.2)) * random.random(), tablet.kill)
            timer.start()
            self.local(folder, "POST", "/v1/sync", {"timeout_s": 5})
            timer.join(), tablet.start()
        elif fault == "pause":
            threading.Timer(random.random() * 0.03, tablet.pause).start()
            (timer := threading.Timer(0.6, tablet.pause, (False,))).start()
        elif fault == "stop":
            self.local(folder, "POST", "/v1/sync", {"timeout_s": random.random() * 0.05})
        status, answer = self.local(folder, "POST", "/v1/sync", {"timeout_s": 150}, 180)
        fault == "pause" and timer.join()
        self.note("sync", t0, folder=folder, status=status, answer=answer, fault=fault)
        if status != 200:
            raise UnknownOutcomeError
        if looks:
            self.look_at(folder)
            [self.look(region) for region in self.regions]

    def restart(self):
        self.folders[folder := self.folder()].restart()
        self.note("restart", time.time(), folder=folder)
        self.look_at(folder)

    def twin(self):
        """Folder B becomes a copy of A, or an empty one."""
        if not self.has_twins:
            return
        if "B" in self.folders:
            self.folders["B"].kill()
            shutil.rmtree(self.dir / "B")
        if is_copy := self.dice.random() < 0.5:
            self.folders["A"].kill()
            shutil.copytree(self.dir / "A", self.dir / "B")
            self.folders["A"].start()
        self.open("B", self.token)
        self.note("twin", time.time(), copy=is_copy)
        self.look_at("B")

    def wipe(self):
        """The name is wiped, and enrolled again. Each folder hears of it, and gets the token."""
        if len(self.regions) > 1 and not self.stays:
            return  # nothing says which of a wiped tablet's confirmed deletes follow a move
        t0, at = time.time(), f"/v1/devices/{self.name}"
        regions = self.ask("GET", at)[1]["regions"]
        self.ask("DELETE", at + "?wipe=true", is_write=True)
        folders = [name for name in self.folders if name != "W"]
        for folder in folders:
            self.local(folder, "POST", "/v1/sync", {"timeout_s": 150}, 180)
            self.note("wipe", t0, folder=folder, status=self.local(folder, "GET", "/v1/status")[1])
        body = {"devices": [{"name": self.name, "regions": regions}]}
        self.token = self.ask("POST", "/v1/devices", body, is_write=True)[1]["tokens"][0]
        for folder in folders:
            self.folders[folder].kill(), self.open(folder, self.token), self.look_at(folder)

    def seed(self):
        """A folder takes a bundle, which may be an old one."""
        folder, t0 = self.folder(), time.time()
        region = self.dice.choice(self.local(folder, "GET", "/v1/status")[1]["regions"])
        if not (file := self.dir / f"{region}.bundle").exists() or self.dice.random() < 0.6:
            file.unlink(missing_ok=True)
            if self.cli("bundle", "--region", region, file)[0]:
                return
            self.note("bundle", t0, region=region)
        status, answer = self.local(folder, "POST", "/v1/seed", {"bundle": str(file)}, 120)
        self.note("seed", t0, folder=folder, region=region, status=status, answer=answer)
        self.look_at(folder)

    # What the back office does.

    def upsert(self, region=None):
        rows = {id: self.next() for id in self.some(self.ids)}
        body = [{"id": id, "vector": vector(n), "payload": payload(n)} for id, n in rows.items()]
        self.office("upsert", region, "POST", "/changes", {"upsert": body}, rows=rows)

    def office_delete(self, region=None):
        ids = self.some(self.ids)
        self.office("office_delete", region, "POST", "/changes", {"delete": ids}, ids=ids)

    def patch(self, region=None):
        id, n = self.dice.choice(self.ids), self.next()
        body = {"patch": [{"id": id, "payload": payload(n) | {"patch": 1}}]}
        self.office("patch", region, "POST", "/changes", body, id=id, n=n)

    def promote(self, region=None, ways=("order", "order", "order", "cursor", "id")):
        feed, way = self.feeds.get(region), self.dice.choice(ways)
        if not feed:
            return
        picks = feed[-6:] if self.dice.random() < 0.7 else feed
        picks = self.dice.sample(picks, min(len(picks), self.dice.choice((1, 2, 4))))
        body, passed = {"ids": [it["id"] for it in picks]}, None
        if way == "order":
            body = {"captures": [{"id": it["id"], "order": it["order"]} for it in picks]}
        elif way == "cursor":
            body["cursor"], passed = self.dice.choice(self.cursors[region][-4:])
        picks = [(it["id"], it["n"]) for it in picks]
        self.office(
            "promote",
            region,
            "POST",
            "/promote",
            body,
            "reviewer",
            way=way,
            picks=picks,
            passed=passed,
        )

    def rollback(self, region=None):
        known = self.versions[region]
        to = self.dice.choice(known[-5:] if self.dice.random() < 0.7 else known)
        to -= self.dice.random() < 0.15 and to > known[0]  # perhaps in the middle of a sync
        self.office("rollback", region, "POST", "/rollback", {"version": to}, to=to)

    def load(self, region=None):
        rows, t0 = {id: self.next() for id in self.some(self.ids)}, time.time()
        lines = [{"id": id, "vector": vector(n), "payload": payload(n)} for id, n in rows.items()]
        (file := self.dir / "rows.jsonl").write_text("".join(json.dumps(it) + "\n" for it in lines))
        code, out, err = self.cli("import", "--region", region, "--overwrite", file)
        if code:
            self.note("command failed", t0, err=err[-300:])
            raise UnknownOutcomeError
        version = int(re.search(r"at version (\d+)", out)[1])
        self.note(
            "import", t0, region=region, rows=rows, status=200, answer={"version": version}, out=out
        )

    def delete_by_filter(self, region=None):
        group, yes, t0 = self.dice.randrange(3), self.dice.random() < 0.8, time.time()
        args = ["delete", "--region", region, "--filter", json.dumps({"g": group})] + [
            "--yes"
        ] * yes
        code, out, err = self.cli(*args)
        if code and "--yes deletes them" not in err:
            self.note("command failed", t0, err=err[-300:])
            raise UnknownOutcomeError
        self.note(
            "delete_by_filter", t0, region=region, g=group, yes=yes, code=code, out=out, err=err
        )

    def mode(self, region=None):
        mode = self.dice.choice(("hold", "hold", "share"))
        self.office("mode", region, "PUT", "", {"captures": mode}, mode=mode)

    def keep(self, region=None):
        keep = self.dice.choice((0, 1, 2, 3, 1000, 1000))
        self.office("keep", region, "PUT", "", {"keep_captures": keep}, keep=keep)

    def ack(self, region=None):
        if self.cursors[region]:
            body = {"cursor": self.dice.choice(self.cursors[region])[0]}
            self.office("ack", region, "POST", "/captures/ack", body, "reviewer")

    def move(self):
        regions = self.dice.sample(self.regions, self.dice.randint(1, len(self.regions)))
        if self.stays:
            regions = [self.first, *(it for it in regions if it != self.first)]
        body, t0 = {"regions": regions, "drop_first": self.dice.random() < 0.3}, time.time()
        status, answer = self.ask("PUT", f"/v1/devices/{self.name}", body, is_write=True)
        self.first = regions[0]
        self.firsts.add(self.first)
        self.note(
            "move", t0, regions=regions, status=status, answer=answer, drop=body["drop_first"]
        )

    def race(self, region=None):
        """Two or three writes at once. Their versions give their order."""
        deeds = [self.upsert, self.office_delete, self.promote, self.promote, self.rollback]
        self.together([lambda it=it: it(region) for it in self.dice.sample(deeds, 3)])

    def promote_beside_sync(self, region=None):
        def later():
            time.sleep(random.random() * 0.05)
            self.promote(region, ("order",))

        folder = self.folder()
        self.together([lambda: self.sync(folder, False), later])
        self.sync(folder)

    def together(self, calls):
        failed = []

        def run(call):
            try:
                call()
            except UnknownOutcomeError:
                failed.append(call)

        self.note("together", time.time())
        threads = [threading.Thread(target=run, args=(call,)) for call in calls]
        [it.start() for it in threads], [it.join() for it in threads]
        if failed:
            raise UnknownOutcomeError
        self.note("apart", time.time())

    def restore(self):
        """Takes a backup, or goes back to the one that it has."""
        if not self.node:
            return None
        t0, at = time.time(), self.node.args.index("--store") + 1
        if not self.backup:
            self.backup = self.dir / f"store{self.next()}"
            code, _, err = self.cli("backup", "--store", self.node.args[at], self.backup)
            return self.note("backup", t0, code=code, err=err[-300:])
        self.node.kill()
        code, _, err = self.cli(
            "restore", "--store", self.backup, "--lost-store", self.node.args[at]
        )
        self.node.args[at], self.backup = str(self.backup), None
        self.node.start()
        self.note("restore", t0, code=code, err=err[-300:])
        self.cursors = {region: [] for region in self.regions}
        [self.look(region) for region in self.regions]
        return None

    def own_cloud(self):
        args = ["cloud", "--store", self.dir / "store", "--cache", self.dir / "cache"]
        self.node = Node(args, self.cloud["env"], self.cloud["admin"], self.dir / "node.log")
        self.node.start()
        self.cloud = (
            self.cloud | keys(self.node) | {"ports": [self.node.port], "urls": [self.node.url]}
        )

    def forbidden(self, region=None):
        at, row = f"/v1/regions/{region}", {"id": "p0", "vector": vector(1)}
        calls = [
            ("POST", at + "/changes", {"upsert": [row]}),
            ("POST", at + "/changes", {"delete": self.ids}),
            ("POST", at + "/rollback", {"version": 1}),
            ("PUT", at, {"captures": "share"}),
            ("DELETE", at, None),
            ("DELETE", f"/v1/devices/{self.name}?wipe=true", None),
            ("PUT", f"/v1/devices/{self.name}", {"regions": [region]}),
            ("POST", "/v1/retrain", None),
            ("POST", "/v1/devices", {"devices": [{"name": "x", "regions": [region]}]}),
            ("POST", "/v1/keys", {"role": "admin"}),
            ("DELETE", "/v1/keys/reader", None),
            ("POST", at + "/files/delete", {"names": []}),
            ("POST", at + "/import", {"parts": ["0"]}),
        ]
        key = self.dice.choice(("reviewer", "reader"))
        if key == "reader":
            calls += [("POST", at + "/promote", {"ids": self.own})] * 3
        (method, path, body), t0 = self.dice.choice(calls), time.time()
        status, _ = self.ask(method, path, body, key, is_write=True)
        self.note("forbidden", t0, key=key, path=path, status=status)

    # Reads.

    def look_at(self, folder):
        t0, shown = (
            time.time(),
            lambda rows: [[it["region"], it["id"], it["payload"]] for it in rows],
        )
        seen = {
            "list": shown(self.local(folder, "POST", "/v1/list", {})[1]["records"]),
            "pending": shown(
                self.local(folder, "POST", "/v1/list", {"pending": True})[1]["records"]
            ),
            "hits": shown(
                self.local(folder, "POST", "/v1/search", {"vector": vector(0), "k": 99})[1]["hits"]
            ),
            "count": self.local(folder, "POST", "/v1/count", {})[1]["count"],
            "status": self.local(folder, "GET", "/v1/status")[1],
        }
        self.note("tablet", t0, folder=folder, **seen)

    def read(self, kind, region, dice):
        at, t0, more = f"/v1/regions/{region}", time.time(), {}

        def short(it):
            return {k: serial(v) if k == "vector" else v for k, v in it.items()}

        def ask(*args, **more):
            return self.ask(*args, key=dice.choice(("reader", "reviewer")), **more)

        if kind == "lookup":
            status, answer = ask(
                "POST", at + "/captures/lookup?encoding=base64", {"ids": self.ids, "writes": True}
            )
            for it in answer.get("ids", ()):
                it.update(short(it), writes=[short(write) for write in it["writes"]])
        elif kind == "list":
            more, pages = {"g": dice.choice((None, None, 0, 1))}, []
            body = {"filter": None if more["g"] is None else {"g": more["g"]}}
            body["limit"] = dice.choice((3, 100, 100))
            while True:
                status, page = ask("POST", at + "/list", body)
                pages.append(page)
                if status != 200 or not page["next"]:
                    break
                body["after"] = page["next"]
            answer = pages
        elif kind == "count":
            status, answer = ask("POST", at + "/count", {"by": "g"})
        elif kind == "export":
            status, answer = ask("GET", at + "/export")
            answer = [short(it) for it in answer] if status == 200 else answer
        elif kind == "search":
            status, answer = ask("POST", at + "/search", {"vector": vector(0), "k": 99})
        elif kind == "search_all":
            status, answer = ask(
                "POST", "/v1/search", {"vector": vector(0), "k": 99, "regions": [region]}
            )
        elif kind == "get":
            more = {"id": dice.choice(self.ids)}
            status, answer = ask("GET", f"{at}/records/{quote(more['id'], safe='')}")
            answer = short(answer) if status == 200 else None
        elif kind == "online":
            body = {"vector": vector(0), "k": 99, "region": region}
            status, answer = self.local("W", "POST", "/v1/search", body)
            if status != 200:
                return None  # it is being killed, or has yet to hear of its regions
        elif kind == "info":
            status, answer = ask("GET", at)
        elif kind == "conflicts":
            status, answer = ask("GET", at + "/conflicts")
        elif kind == "feed":
            answer, after, cursors = [], "", []
            while True:
                path = f"{at}/captures?encoding=base64&limit={dice.choice((7, 1000))}{after}"
                status, page = ask("GET", path, headers={"cellsync-orders": "1"})
                if status != 200 or not page["captures"]:
                    break
                answer += [short(it) | {"n": it["payload"]["n"]} for it in page["captures"]]
                cursors.append((page["next"], len(answer)))
                after = "&after=" + quote(page["next"], safe="")
            if status == 410 and self.node:
                return None  # a restore came between two pages
            if dice is self.dice:
                self.feeds[region] = answer
                self.cursors[region] += [it for it in cursors if it not in self.cursors[region]]
        self.note("read", t0, kind=kind, region=region, status=status, answer=answer, **more)
        return answer

    KINDS = (
        "lookup",
        "list",
        "count",
        "export",
        "search",
        "search_all",
        "get",
        "conflicts",
        "feed",
        "info",
    )

    def look(self, region):
        kinds = ["lookup", "feed", "conflicts", self.dice.choice(self.KINDS[1:7]), "info"]
        self.dice.shuffle(kinds)
        version = {kind: self.read(kind, region, self.dice) for kind in kinds}["info"]["version"]
        self.versions[region] += [version] * (version not in self.versions[region])

    def watch(self):
        dice = random.Random()
        try:
            while not self.is_over:
                self.read(
                    dice.choice(self.KINDS + ("lookup", "online") * 4),
                    dice.choice(self.regions),
                    dice,
                )
                time.sleep(0.03 if DIM < 100 else 0.3)
        except UnknownOutcomeError:
            pass

    def play(self):
        self.first, watcher = self.regions[0], threading.Thread(target=self.watch)
        try:
            setting("STORE", "bucket") == "own" and self.own_cloud()
            self.note("born", time.time(), name=self.name, regions=self.regions, ids=self.ids)
            for region in self.regions:
                self.mode(region), self.upsert(region), self.look(region)
            rows = [
                {"name": self.name, "regions": [self.first]},
                {"name": "w" + self.name, "regions": self.regions},
            ]
            self.token, other = self.ask("POST", "/v1/devices", {"devices": rows}, is_write=True)[
                1
            ]["tokens"]
            self.open("A", self.token), self.open("W", other), self.twin()
            watcher.start()
            for _ in range(setting("STEPS", 70)):
                if time.time() > self.cloud["until"]:
                    break
                deed = getattr(self, self.dice.choices(list(DEEDS), self.weights)[0])
                if "region" in deed.__code__.co_varnames[: deed.__code__.co_argcount]:
                    deed(region := self.region()), self.look(region)
                else:
                    deed()
            [self.sync(folder) for folder in [*self.folders, "A"]]
        except UnknownOutcomeError:
            self.note("cut short", time.time())
        finally:
            self.is_over = True
            watcher.is_alive() and watcher.join()
            [it.kill() for it in (*self.folders.values(), self.node) if it]
            self.record.close()
            for log in self.dir.glob("*.log"):
                log.rename(self.cloud["dir"] / "logs" / f"{self.name}-{log.name}")
            shutil.rmtree(self.dir)


def lives(cloud, first, step, seed):
    for number in range(first, 100_000, step):
        if time.time() > cloud["until"]:
            return
        Life(cloud, number, seed).play()


def keys(node):
    node.call("PUT", "/v1/collection", {"dim": DIM, "metric": "cosine"})

    def key(role, name):
        return node.call("POST", "/v1/keys", {"role": role, "name": name})["key"]

    return {"reviewer": key("reviewer", "job"), "reader": key("read_only", "reader")}


def retrain(cluster, until):
    while time.time() < until - 30:
        time.sleep(20)
        http_call(random.choice(cluster.ports), cluster.key, "POST", "/v1/retrain", timeout=30)


def main(folder, seconds, seed):
    (folder := Path(folder).resolve()).mkdir(), (folder / "logs").mkdir()
    cluster = Cluster(folder, setting("STORE", "bucket"))
    try:
        node, until, count = cluster.nodes[0], time.time() + float(seconds), setting("LIVES", 6)
        cloud = {
            "dir": folder,
            "ports": cluster.ports,
            "urls": cluster.urls,
            "env": cluster.env,
            "until": until,
        }
        cloud |= keys(node) | {"admin": cluster.key}
        filler = range(6000 if DIM < 100 else 0)  # enough for a retrain
        node.upsert("filler", [str(n) for n in filler], [vector(n)[::-1] for n in filler])
        spawn = multiprocessing.get_context("spawn").Process
        workers = [spawn(target=lives, args=(cloud, n, count, seed)) for n in range(count)]
        [it.start() for it in workers]
        threading.Thread(target=retrain, args=(cluster, until), daemon=True).start()
        if gap := setting("GAP", 5.0):
            cluster.torment(until, seed, gap)
        [it.join() for it in workers]
        verified = node.call("GET", "/v1/verify", timeout=300)
        (folder / "faults.json").write_text(
            json.dumps({"faults": cluster.faults, "verify": verified})
        )
    finally:
        cluster.close()
        for it in [*folder.glob("cache*"), folder / "store"]:
            shutil.rmtree(it, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 4 else __doc__)
