"""Tablets save, send and fetch files while they, their links and the nodes fail. The back office
shares files, and looks up, lists and counts records. In a region of their own, puts, uploads,
shares and deletes of one name race. check_files.py checks the record.

usage: files.py CELLSYNC_BINARY NEW_FOLDER [SECONDS] [SEED]
"""

import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from types import SimpleNamespace

import local  # before numpy, whose threads it limits
from blake3 import blake3
from common import now, vectors
from power import Disk
from workload import Actor

MODES = {"north": "share", "south": "hold"}
SIZES = (9, 4096, 4097, 20_000, 58_000, 58_000, 58_000, 256 << 10)
SECONDS_A_FILE = sum(SIZES) / len(SIZES) / 20_000  # at 160 kbps
BATCH, SMALL_CACHE_MB = 12, 1
RACED, RACERS = "raced", 3
RACED_CALLS = ("put", "upload", "share", "share", "delete", "expire", "expire", "get", "piece")
FAST, FLAKY = [4_000_000, 3_000_000], [1_000_000, 500_000]
TABLETS = {
    "f0": {"regions": ["north"], "link": FAST, "loses_power": True},
    "f1": {"regions": ["south"], "link": FAST, "loses_power": True},
    "f2": {"regions": ["north"], "link": FLAKY, "flags": ["--file-cache-mb", str(SMALL_CACHE_MB)]},
    "f3": {"regions": ["south", "north"], "link": FAST, "flags": ["--manual-sync"]},
    "f4": {"regions": ["south"], "link": FLAKY, "wiped": True},
    "f5": {"regions": ["south"], "link": FAST, "moves": True},
}
TABLETS["f2"]["cache_bytes"] = SMALL_CACHE_MB << 20


def name_of(data):
    return blake3(data).hexdigest()


class Client(Actor):
    def new_file(self, size):
        return random.Random(next(self.uids)).randbytes(size)

    def read_file(self, via, name, region=None):
        path = f"/v1/regions/{region}/files/{name}" if region else f"/v1/files/{name}"
        t0, (status, body, _) = now(), self.send(via, "GET", path, timeout=10)
        got = {"got": name_of(body)} if status == 200 else {"error": body[:200].decode()}
        who = "cloud" if region else via
        self.history.write("read", who, t0, via=via, st=status, name=name, region=region, **got)
        return status

    def put_file(self, data, tablet=None, region=None):
        more = {
            "keep": lambda reply: {"got": reply["name"]},
            "headers": {"Content-Type": "application/octet-stream"},
            "name": name_of(data),
            "size": len(data),
        }
        if tablet:
            return self.call("put", tablet, "POST", "/v1/files", data, **more)[1]
        path = f"/v1/regions/{region}/files"
        return self.cloud("put", "POST", path, data, region=region, insist=True, **more)

    def list_files(self, region, **sent):
        t0, files, after = now(), [], ""
        path = f"/v1/regions/{region}/files?limit={self.random.choice((50, 1000))}"
        while page := self.cloud("page", "GET", path + after, insist=True):
            files += page["files"]
            if not page["next"]:
                rows = [[file["name"], file["bytes"], file["shared"]] for file in files]
                self.history.write("files", "cloud", t0, region=region, files=rows, **sent)
                break
            after = f"&after={page['next']}"
        return files

    def want(self, tablet, names):
        return self.call("want", tablet, "POST", "/v1/files/want", {"names": names}, names=names)

    def sync_files(self, tablet, seconds, **sent):
        body = {"timeout_s": seconds, "files": True}
        return self.call("sync", tablet, "POST", "/v1/sync", body, dict, seconds + 30, **sent)[1]

    def race(self, kind, data, token, before=None):
        """Sends one copy of a call to any node, and returns it with what its answer says."""
        name, office = name_of(data), f"/v1/regions/{RACED}/files"
        tablets = f"/sync{office}/{name}"
        method, path, body = {
            "put": ("POST", office, data),
            "upload": ("POST", tablets, data),
            "share": ("POST", f"{office}/share", {"names": [name]}),
            "delete": ("POST", f"{office}/delete", {"names": [name]}),
            "expire": ("POST", f"{office}/delete", {"before": before, "paged": True}),
            "get": ("GET", f"{office}/{name}", None),
            "piece": ("GET", f"{tablets}?offset=0&limit=99", None),
        }[kind]
        bearer = {"Authorization": f"Bearer {token}"} if path.startswith("/sync") else None
        t0, via = now(), self.random.choice(self.nodes)
        status, text, headers = self.send(via, method, path, body, 3, bearer)
        says = {
            "upload": "cellsync-file-dropped" not in headers,
            "share": b'"missing":[]' in text,
            "get": text == data,
            "piece": text.endswith(data),
        }.get(kind)
        is_answered = status == 200 or (kind, status) == ("get", 404)
        return [kind, t0, now() if is_answered else None, says if is_answered else None]

    def list_records(self, region, batches):
        """Pages through the records of some of the back office's batches."""
        t0, pages, body = now(), [], {"filter": {"b": batches}, "limit": 7}
        while page := self.cloud("page", "POST", f"/v1/regions/{region}/list", body):
            pages, body["after"] = [*pages, page], page["next"]
            if not page["next"]:
                return self.history.write(
                    "records",
                    "cloud",
                    t0,
                    region=region,
                    batches=batches,
                    versions=[page["version"] for page in pages],
                    records=[[r["id"], r["payload"]["b"]] for p in pages for r in p["records"]],
                )
        return None

    def look_up(self, region, ids, **more):
        def keep(reply):
            return {"states": [[it["id"], it["state"], it["payload"]] for it in reply["ids"]]}

        path = f"/v1/regions/{region}/captures/lookup"
        self.cloud("lookup", "POST", path, {"ids": ids}, keep=keep, region=region, ids=ids, **more)


class Files(local.Run):
    tablets, checkers = TABLETS, ("check_files.py",)

    def start_clients(self):
        return SimpleNamespace(processes=[])

    def actor(self):
        return Client(self.config, self.history)

    def some(self, me, items, count):
        """Mostly the newest."""
        picks = range(count if items else 0)
        return sorted({items[-1 - me.skewed(len(items))] for _ in picks})

    # The clients.

    def app(self, me, name):
        saved, ids = [], []
        while not self.healing.wait(me.random.uniform(0.1, 0.9)):
            draw = me.random.random()
            if draw < 0.6:
                data = me.new_file(me.random.choice(SIZES))
                self.names_seen.append(name_of(data))
                saved += [name_of(data)] * bool(me.put_file(data, name))
            elif draw < 0.7 and "moves" not in self.tablets[name]:
                record = {"key": f"k{(uid := next(me.uids))}", "payload": {"w": uid}}
                body, id_ = {"records": [record | {"vector": vectors([uid])[0]}]}, f"{name}/k{uid}"
                me.call("add", name, "POST", "/v1/add", body, id=id_, payload=record["payload"])
                ids.append(id_), self.ids[self.tablets[name]["regions"][0]].append(id_)
            elif draw < 0.74 and ids:
                id_ = ids.pop(me.random.randrange(len(ids)))
                me.call("delete", name, "POST", "/v1/delete", {"ids": [id_]}, id=id_)
            elif draw < 0.85:
                me.want(name, self.some(me, self.names_seen, 3))
            me.status_of(name)
            for file in self.some(me, saved, 3) + self.some(me, self.names_seen, 3):
                me.read_file(name, file)

    def syncs(self, me, name):
        """Most tablets are left to sync by themselves for most of the time."""
        pause = 2 if name == "f3" else 25
        while not self.healing.wait(me.random.uniform(0, pause)):
            me.want(name, names := self.some(me, self.names_seen, 4))
            if me.sync_files(name, me.random.choice((0.3, 20, 20))):
                [me.read_file(name, file) for file in names]

    def office(self, me, region):
        while not self.healing.wait(0.5):
            files = me.list_files(region)
            for file in me.random.sample(files, min(3, len(files))):
                me.read_file(me.random.choice(me.nodes), file["name"], region)
            if me.random.random() < 0.2:
                data = me.new_file(me.random.choice((*SIZES, 900_000, 2_000_000)))
                me.put_file(data, region=region), self.names_seen.append(name_of(data))
            if region == "south" and (names := self.some(me, self.names_seen, 1)):
                path, body = f"/v1/regions/{region}/files/share", {"names": names}
                me.cloud("share", "POST", path, body, keep=dict, insist=True, names=names)

    def races(self, me):
        """Each file is held, and is old for the deletes by age of its own race and later ones."""
        racers, token = [self.actor() for _ in range(RACERS)], self.machine.tokens["racer"]

        def calls_of(racer, data, before):
            kinds = racer.random.choices(RACED_CALLS, k=3)
            return [racer.race(kind, data, token, before) for kind in kinds]

        while not self.healing.wait(0.1):
            t0, data = now(), me.new_file(32)
            if me.race("upload", data, token)[2] is None:
                continue
            before = datetime.now().astimezone().isoformat()
            time.sleep(0.02)  # A file system's clock may be a tick behind.
            with ThreadPoolExecutor(RACERS) as pool:
                parts = pool.map(calls_of, racers, [data] * RACERS, [before] * RACERS)
            calls = [call for part in parts for call in part]
            calls += [me.race(kind, data, token) for kind in ("get", "piece")]
            self.history.write("race", "cloud", t0, name=name_of(data), calls=calls)

    def write_batches(self, me, region):
        live, path = [], f"/v1/regions/{region}/changes"
        while not self.healing.wait(0.4):
            if live and me.random.random() < 0.4:
                batch = live.pop(me.random.randrange(len(live)))
                body = {"delete": [f"o{batch}.{n}" for n in range(BATCH)]}
            else:
                live.append(batch := next(me.uids)), self.batches[region].append(batch)
                rows = enumerate(vectors([next(me.uids) for _ in range(BATCH)]))
                body = {
                    "upsert": [
                        {"id": f"o{batch}.{n}", "vector": v, "payload": {"b": batch}}
                        for n, v in rows
                    ]
                }
            me.once("batch", path, body, region=region, batch=batch, adds="upsert" in body)

    def review(self, me, region):
        def keep(reply):
            return reply | {"groups": [[g["value"], g["count"]] for g in reply["groups"]]}

        while not self.healing.wait(0.3):
            path, body = f"/v1/regions/{region}/count", {"filter": {"b": {"gt": 0}}, "by": "b"}
            me.cloud("count", "POST", path, body, keep=keep, region=region, timeout=5)
            if batches := self.some(me, self.batches[region], 5):
                me.list_records(region, batches)
            me.look_up(region, [*self.some(me, self.ids[region], 30), "f0/none"], timeout=5)

    # The faults.

    def cut_power(self, disk, names):
        t0 = now()
        disk.cut(), [self.machine.kill(name) for name in names], disk.boot()
        [self.machine.start(name) for name in names]
        [self.machine.note("power_loss", name, t0) for name in names]

    def fail_node(self, me, fault, node):
        """When all nodes are killed, the disk of the files loses its power too."""
        if fault == "kill_all" and "files" in self.disks:
            return self.cut_power(self.disks["files"], self.nodes)
        return super().fail_node(me, fault, node)

    def fail_tablet(self, me, name):
        machine, tablet = self.machine, self.tablets[name]
        own = [fault for fault in ("loses_power", "wiped", "moves") if fault in tablet]
        while not self.healing.wait(me.random.uniform(2, 9)):
            fault, t0 = me.random.choice(("kill", "offline", "flip", *own, *own)), now()
            if fault == "offline":
                with self.offline(name, silent=me.random.random() < 0.5):
                    time.sleep(me.random.uniform(2, 6))
            elif fault == "loses_power" and name in self.disks:
                self.cut_power(self.disks[name], [name])
            elif fault == "wiped":
                with self.offline(name):
                    time.sleep(3), self.revoke(me, name, True)
                me.sync(name), time.sleep(1), self.renew(me, name)
                machine.note("wipe", name, t0)
            elif fault == "moves":
                me.reassign(name, me.random.choice(list(MODES)))
            else:
                machine.kill(name)
                cached = sorted((self.disk / name / "files/cache").glob("*"))
                if fault == "flip" and cached:
                    machine.flip(name, me.random.choice(cached[-20:]), me.random)
                machine.start(name)

    # The rounds.

    def set_up(self):
        self.disks, self.names_seen = {}, []
        self.ids, self.batches = ({region: [] for region in MODES} for _ in range(2))
        try:
            for name in ["files", *(n for n, t in self.tablets.items() if "loses_power" in t)]:
                self.disks[name] = Disk(self.disk / f"{name}.disk", size="2G")
                (self.disks[name].path / name).mkdir(), self.disks[name].flush()
                (self.disk / name).symlink_to(self.disks[name].path / name)
        except (OSError, subprocess.CalledProcessError):
            self.machine.note("skipped", "power loss, as no loop disk could be mounted")
        for node in self.nodes.values():
            node["flags"] = ["--files", str(self.disk / "files")]
        self.declare("asker", regions=list(MODES))
        self.declare("racer", regions=[RACED])
        me = self.me = self.new_cloud(self.disk / "store")
        for region, mode in (MODES | {RACED: "hold"}).items():
            me.cloud("setup", "PUT", f"/v1/regions/{region}", {"captures": mode}, insist=True)
        self.enrol(me, "asker", "racer", *self.tablets)
        for name in self.nodes:
            self.machine.stop(name), self.machine.snapshot(name), self.machine.start(name)
        for name in self.tablets:
            self.machine.start(name), me.sync(name)

    def settle(self, me, name):
        """A tablet that syncs by itself must send its files unasked. It has two minutes, as it
        pauses after each cut, and the time that its backlog takes at the pace that follows one."""
        if name != "f3":
            began, first_seen = now(), {}  # of each size of its backlog
            while left := (me.status_of(name) or {}).get("pending_files"):
                stuck_since = first_seen.setdefault(left, now())
                if now() > min(stuck_since, began + max(first_seen) * SECONDS_A_FILE) + 120:
                    break
                time.sleep(0.5)
            me.status_of(name, unasked=True)
        me.sync_files(name, 120, last=True)

    def fetch_all(self, me, name):
        names = me.random.sample(self.names_seen, min(60, len(self.names_seen)))
        me.want(name, names), me.sync_files(name, 120, last=True)
        [me.read_file(name, file) for file in self.names_seen]
        self.machine.stop(name)
        me.command("verify", "verify", self.disk / name, who=name)
        cached = sum(path.stat().st_size for path in (self.disk / name / "files/cache").glob("*"))
        self.history.write("cache", name, bytes=cached)

    def play(self):
        self.set_up()
        me = self.me
        self.say("nodes and tablets fail")
        jobs = [(job, n) for job in (self.app, self.syncs, self.fail_tablet) for n in self.tablets]
        jobs += [(job, r) for job in (self.office, self.write_batches, self.review) for r in MODES]
        threads = [self.beside(*job) for job in [*jobs, (self.races,)]]
        time.sleep(5)
        self.fail_nodes(me, self.seconds, ["kill_all"])
        self.fail_node(me, "kill_all", None)
        self.healing.set()
        [thread.join() for thread in threads]
        self.say("all must arrive")
        self.together((self.settle, name) for name in self.tablets)
        for region in MODES:
            for file in me.list_files(region, last=True):
                me.read_file(me.random.choice(me.nodes), file["name"], region)
            me.look_up(region, self.ids[region], insist=True)
        self.together((self.fetch_all, name) for name in self.tablets)
        self.read_logs()

    def close(self):
        self.machine.close()
        [disk.close() for disk in self.disks.values()]
        super().close()


def main(binary, folder, seconds="100", seed="1"):
    return local.main(binary, folder, seconds, seed, Files)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if 2 < len(sys.argv) < 6 else __doc__)
