"""Plays many short lives of tablets whose calendars are wrong and whose folders go back, on a
cloud whose store fails.

usage: lives.py CELLSYNC_BINARY NEW_FOLDER [SECONDS] [SEED]

Each life has one tablet, three regions and three keys, and does one thing at a time. order.py
checks the record.
"""

import contextlib
import http.client
import itertools
import os
import random
import secrets
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from urllib.parse import quote

import orjson
from common import History, now
from net import reserve_port
from store import WEATHERS, Store
from workload import guarded

AT_ONCE, STEPS, KEYS, PATIENCE = int(os.environ.get("LIVES", 8)), 60, "xyz", 120
CALENDARS = (
    0,
    0,
    0,
    -3600,
    -400 * 86400,
    -50 * 365 * 86400,
    2 * 86400,
    1000 * 86400,
)  # in seconds from the true one
DEEDS = {
    "add": 18,
    "delete": 9,
    "correct": 7,
    "retry": 4,
    "sync": 14,
    "cut_sync": 7,
    "restart": 5,
    "jump": 4,
    "snapshot": 6,
    "put_back": 5,
    "erase": 2,
    "reassign": 5,
    "upsert": 3,
    "remove": 3,
    "promote": 4,
    "roll_back": 1,
    "delete_region": 1,
}


def record(uid):
    draws = random.Random(uid)
    return {
        "vector": [draws.randrange(1, 99) / 64 * draws.choice((-1, 1)) for _ in range(16)],
        "payload": {"w": uid},
    }


class Server:
    program = None  # in place of the binary

    def __init__(self, cloud, name, *args):
        self.cloud, self.name, self.args, self.port, self.process = (
            cloud,
            name,
            args,
            reserve_port(),
            None,
        )
        cloud.servers.append(self)

    def start(self, *args, **env):
        command = [
            *(self.program or [self.cloud.binary]),
            *self.args,
            *args,
            "--listen",
            f"127.0.0.1:{self.port}",
        ]
        with open(self.cloud.logs / f"{self.name}.log", "ab") as log:  # noqa: PTH123
            self.process = subprocess.Popen(
                command,
                env=self.cloud.env | self.cloud.faketime | env,
                stdout=subprocess.PIPE,
                stderr=log,
            )
        with self.process.stdout:
            return bool(self.process.stdout.readline())

    def kill(self):
        if process := self.process:
            self.process, code = None, process.poll()
            process.kill(), process.wait()
            for name in (
                "faketime_shm",
                "sem.faketime_sem",
            ):  # which a killed process leaves, to trip a later one of its number
                Path(f"/dev/shm/{name}_{process.pid}").unlink(missing_ok=True)
            return code
        return None

    def send(self, method, path, body=None, timeout=15, **headers):
        """Status 0 is no answer."""
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        ) as connection:
            try:
                headers |= {
                    "Authorization": f"Bearer {self.cloud.key}",
                    "Content-Type": "application/json",
                }
                connection.request(
                    method, path, None if body is None else orjson.dumps(body), headers
                )
                return (reply := connection.getresponse()).status, orjson.loads(reply.read())
            except (OSError, http.client.HTTPException) as error:
                return 0, {"error": repr(error)}


class Cloud:
    def __init__(self, binary, folder, seconds, seed):
        self.binary, self.disk, self.logs, self.seed, self.key = (
            binary,
            folder / "disk",
            folder / "logs",
            seed,
            secrets.token_hex(24),
        )
        self.disk.mkdir(parents=True), self.logs.mkdir()
        self.history, self.store, self.servers, self.numbers = (
            History(self.logs, "lives"),
            Store(),
            [],
            itertools.count(),
        )
        self.env = {
            "PATH": os.environ["PATH"],
            "CELLSYNC_ADMIN_KEY": self.key,
            "CELLSYNC_LOCAL_KEY": self.key,
        } | self.store.env
        library = str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")))
        self.faketime = {
            "LD_PRELOAD": library,
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
            "FAKETIME_DISABLE_SHM": "1",
        }
        self.nodes = [
            Server(self, f"n{n}", "cloud", "--cache", self.disk / f"n{n}") for n in range(3)
        ]
        self.live, self.end, self.random = "s3://bucket/live0", now() + seconds, random.Random(seed)
        self.turn, self.busy, self.is_restoring = threading.Condition(), 0, False

    def start(self, node):
        for _ in range(30):  # it may refuse to start while its store fails
            days = self.random.choice((0, 0, 60, -60))
            self.history.write("node", node.name, offset=days * 86400)
            if node.start("--store", self.live, FAKETIME=f"{days:+}d"):
                return
            time.sleep(1)
        raise RuntimeError(f"{node.name} didn't start")

    def kill(self, server):
        self.history.write("end", server.name, code=server.kill())

    def ask(self, method, path, body=None):
        """Asks any node, and the next, until an answer is final."""
        key, deadline = {"Idempotency-Key": secrets.token_hex(8)}, now() + PATIENCE
        while now() < deadline:
            status, answer = random.choice(self.nodes).send(method, path, body, **key)
            if status not in (0, 429, 503) and answer.get("complete", True):
                return status, answer
            time.sleep(0.3)
        raise RuntimeError(f"no answer to {method} {path}: {status} {answer}")

    def command(self, *args, tries=1, timeout=PATIENCE):
        for _ in range(tries):
            with contextlib.suppress(subprocess.TimeoutExpired):
                said = "timed out"
                done = subprocess.run(
                    [self.binary, *args],
                    env=self.env,
                    capture_output=True,
                    text=True,
                    timeout=timeout,
                )
                if not (said := done.returncode and (done.stdout + done.stderr)[-600:]):
                    break
        if timeout == PATIENCE:
            self.history.write("command", "cloud", args=args, failed=said)

    @contextlib.contextmanager
    def steady(self):
        """No restore begins meanwhile."""
        with self.turn:
            self.turn.wait_for(lambda: not self.is_restoring, 5 * PATIENCE)
            self.busy += 1
        try:
            yield
        finally:
            with self.turn:
                self.busy -= 1
                self.turn.notify_all()

    def fail_store(self):
        draws = random.Random(self.seed)
        while now() < self.end:
            t0, self.store.weather.value = (
                now(),
                0 if self.is_restoring else draws.randrange(1, len(WEATHERS)),
            )
            time.sleep(draws.uniform(1, 3))
            self.history.write("fault", "store", t0, what=WEATHERS[self.store.weather.value])
            self.store.weather.value = 0
            time.sleep(draws.uniform(3, 6))

    def fail_nodes(self, count):
        for _ in range(count if now() < self.end else 0):
            time.sleep(self.random.uniform(2, 5))
            node, fault, t0 = (
                self.random.choice(self.nodes),
                self.random.choice(("kill", "empty_disk", "pause")),
                now(),
            )
            if fault == "pause":
                (
                    node.process.send_signal(signal.SIGSTOP),
                    time.sleep(self.random.uniform(1, 5)),
                    node.process.send_signal(signal.SIGCONT),
                )
            else:
                self.kill(node)
                shutil.rmtree(self.disk / node.name) if fault == "empty_disk" else None
                self.start(node)
            self.history.write("fault", node.name, t0, what=fault)

    def go_back(self, n):
        """Makes a backup, updates it, is interrupted in another update, and restores it as the
        manual says."""
        backup, lost = f"s3://bucket/backup{n}", self.live
        for _ in range(2):
            self.fail_nodes(2)
            t0 = now()
            self.command("backup", "--store", lost, backup, tries=3)
        self.fail_nodes(1)
        self.command("backup", "--store", lost, backup, timeout=self.random.uniform(0.1, 2))
        t1 = now()
        self.fail_nodes(3)
        with self.turn:
            self.is_restoring = True
            self.turn.wait_for(lambda: not self.busy, 3 * PATIENCE)
        self.store.weather.value, self.live = 0, f"s3://bucket/live{n}"
        [self.kill(node) for node in self.nodes]
        self.command("backup", "--store", backup, self.live)
        if self.random.random() < 0.5:
            self.command(
                "restore",
                "--store",
                self.live,
                "--lost-store",
                lost,
                timeout=self.random.uniform(0.1, 1.5),
            )
        self.command("restore", "--store", self.live, "--lost-store", lost)
        self.history.write("restore", "cloud", backup=[t0, t1])
        [self.start(node) for node in self.nodes]
        with self.turn:
            self.is_restoring = False
            self.turn.notify_all()

    def play(self):
        def live():
            while now() < self.end:
                guarded(self.history, Life(self, next(self.numbers)).play)

        self.command("init", "--store", self.live)
        [self.start(node) for node in self.nodes]
        self.ask("PUT", "/v1/collection", {"dim": 16, "captures": "share"})
        threads = [
            threading.Thread(target=job, daemon=True)
            for job in [self.fail_store] + [live] * AT_ONCE
        ]
        [thread.start() for thread in threads]
        for n in itertools.takewhile(lambda _: now() < self.end - 60, itertools.count(1)):
            self.go_back(n)
        while now() < self.end:
            self.fail_nodes(1)
        [thread.join() for thread in threads]
        regions = [region["name"] for region in self.ask("GET", "/v1/status")[1]["regions"]]
        found = self.ask("POST", "/v1/search", {"vector": record(0)["vector"], "k": 1000})[1]
        self.history.write(
            "everywhere",
            "cloud",
            hits=[hit["region"] for hit in found["hits"]],
            versions=found["versions"],
            heads={region: self.ask("GET", f"/v1/regions/{region}")[1] for region in regions},
        )
        self.command("verify", "--store", self.live)
        [self.kill(node) for node in self.nodes]
        self.history.write("done", "test")


class Life:
    def __init__(self, cloud, number):
        self.cloud, self.name, self.random = (
            cloud,
            f"d{number}",
            random.Random(f"{cloud.seed} {number}"),
        )
        self.folder, self.old, self.clock = (
            cloud.disk / f"{self.name}{end}" for end in ("", ".old", ".clock")
        )
        urls = ",".join(f"http://127.0.0.1:{node.port}" for node in cloud.nodes)
        self.tablet = Server(
            cloud, self.name, "device", "--dir", self.folder, "--cloud", urls, "--manual-sync"
        )
        self.modes = {
            f"{letter}{number}": self.random.choice(("share", "hold")) for letter in "abc"
        }
        self.regions, self.uids, self.marks, self.added = (
            list(self.modes)[:1],
            itertools.count(1),
            {},
            set(),
        )
        # Each life leaves some kinds of fault out, so that a failure's causes are few.
        self.calendars = self.random.choice((CALENDARS, CALENDARS, (0,)))
        self.deeds = {
            deed: weight
            for deed, weight in DEEDS.items()
            if weight > 8 or self.random.random() < 0.75
        }

    def note(self, op, t0=None, **entry):
        self.cloud.history.write(op, self.name, t0, **entry)

    def office(self, op, method, path, body=None, **sent):
        t0, (status, answer) = now(), self.cloud.ask(method, path, body)
        self.note(op, t0, st=status, **sent, **{"error": answer} if status != 200 else {})
        return answer if status == 200 else None

    def play(self):
        self.note("birth", modes=self.modes)
        with self.cloud.steady():
            for region, mode in self.modes.items():
                self.office("set", "PUT", f"/v1/regions/{region}", {"captures": mode})
            self.token = self.office(
                "set",
                "POST",
                "/v1/devices",
                {"devices": [{"name": self.name, "regions": self.regions}]},
            )["tokens"][0]
        try:
            self.restart()
            for deed in self.random.choices(list(self.deeds), list(self.deeds.values()), k=STEPS):
                if now() < self.cloud.end:
                    getattr(self, deed)()
            self.sync()
        finally:
            self.cloud.kill(self.tablet)
            [shutil.rmtree(folder, ignore_errors=True) for folder in (self.folder, self.old)]

    # The tablet's faults.

    def jump(self):
        self.offset = self.random.choice(self.calendars)
        self.clock.with_suffix(".next").write_text(f"{self.offset:+}")
        self.clock.with_suffix(".next").replace(self.clock)
        self.note("calendar", offset=self.offset)

    def restart(self):
        self.cloud.kill(self.tablet), self.jump()
        is_up = self.tablet.start(
            CELLSYNC_TOKEN=self.token,
            FAKETIME_TIMESTAMP_FILE=str(self.clock),
            FAKETIME_NO_CACHE="1",
        )
        self.note("start", up=is_up)
        self.note("look", **self.look())

    def snapshot(self):
        """Of the whole folder, or of what the guide says to back up. The tablet is only paused,
        or else ended."""
        is_whole, is_running = self.random.random() < 0.5, self.random.random() < 0.4
        (
            self.tablet.process.send_signal(signal.SIGSTOP),
            os.waitpid(self.tablet.process.pid, os.WUNTRACED),
        )
        shutil.rmtree(self.old, ignore_errors=True)
        shutil.copytree(
            self.folder,
            self.old,
            ignore=lambda at, names: [
                name
                for name in names
                if not (
                    is_whole
                    or Path(at) != self.folder
                    or name.startswith(("captures", "identity."))
                )
            ],
        )
        self.note("snapshot", whole=is_whole, running=is_running)
        self.tablet.process.send_signal(signal.SIGCONT) if is_running else self.restart()

    def put_back(self):
        if self.old.exists():
            (
                self.cloud.kill(self.tablet),
                shutil.rmtree(self.folder),
                shutil.copytree(self.old, self.folder),
            )
            self.note("put_back"), self.restart()

    def erase(self):
        self.cloud.kill(self.tablet), shutil.rmtree(self.folder)
        self.note("erase"), self.restart()

    def cut_sync(self):
        how = self.random.choice(
            (
                {"max_bytes": self.random.randrange(200, 3000)},
                {"timeout_s": self.random.uniform(0.01, 0.3)},
                {},
            )
        )
        self.note("try", **how)
        self.tablet.send(
            "POST",
            "/v1/sync",
            {"timeout_s": 10} | how,
            15 if how else self.random.uniform(0.01, 0.3),
        )
        self.note("look", **self.look()) if how else self.restart()

    # Its app.

    def id(self):
        return f"{self.name}/{self.random.choice(KEYS)}"

    def look(self):
        """A sync that has timed out may still commit a step, so it looks until nothing changes
        meanwhile."""
        for _ in range(5):
            before, look = self.tablet.send("GET", "/v1/status")[1], self.glance()
            if all(
                before[field] == look["status"][field] for field in ("versions", "count", "regions")
            ):
                break
        return look

    def glance(self):
        records = self.tablet.send("POST", "/v1/list", {})[1]["records"]
        hits = self.tablet.send("POST", "/v1/search", {"vector": record(0)["vector"], "k": 100})[1][
            "hits"
        ]
        has, found = (
            sorted([row["region"], row["id"], row["payload"]["w"]] for row in rows)
            for rows in (records, hits)
        )
        return {
            "has": has,
            "found": found,
            "count": self.tablet.send("POST", "/v1/count", {})[1]["count"],
            "status": self.tablet.send("GET", "/v1/status")[1],
            "date": time.time() + self.offset,
        }

    def add(self, id_=None, uid=None):
        op, id_, uid, before = (
            "retry" if uid else "add",
            id_ or self.id(),
            uid or next(self.uids),
            self.look(),
        )
        status, answer = self.tablet.send(
            "POST", "/v1/add", {"records": [record(uid) | {"key": id_.split("/")[1]}]}
        )
        # A sync that has timed out may have brought a new assignment meanwhile.
        firsts = before["status"]["regions"][0], (after := self.look())["status"]["regions"][0]
        region = firsts[[firsts[1], id_, uid] in after["has"]]
        self.note(
            op,
            st=status,
            id=id_,
            uid=uid,
            region=region,
            had=before["has"],
            date=before["date"],
            complete=before["status"]["complete"],
            **answer if status != 200 else {},
        )
        self.note("look", **after)
        self.added.add(uid)

    def delete(self, id_=None):
        id_, date = id_ or self.id(), time.time() + self.offset
        status, answer = self.tablet.send("POST", "/v1/delete", {"ids": [id_]})
        self.note(
            "delete",
            st=status,
            id=id_,
            date=date,
            **answer,
            **{"had": self.look()["has"]} if status != 200 else {},
        )

    def correct(self):
        self.delete(id_ := self.id()), self.add(id_)

    def retry(self):
        look = self.look()
        if look["status"]["complete"] and (
            mine := [row[1:] for row in look["has"] if row[2] in self.added]
        ):
            self.add(*self.random.choice(mine))

    def feed(self, region):
        after, uids = "", []
        while (page := self.cloud.ask("GET", f"/v1/regions/{region}/captures{after}")[1])[
            "captures"
        ] and len(uids) < 1000:
            after, uids = (
                f"?after={quote(page['next'], safe='')}",
                uids + [c["payload"]["w"] for c in page["captures"]],
            )
        return uids, page["next"]

    def sync(self):
        with self.cloud.steady():
            self.note("try")
            status, answer = self.tablet.send(
                "POST", "/v1/sync", {"timeout_s": PATIENCE}, PATIENCE + 15
            )
            if status != 200:
                return self.note("sync", st=status, error=answer)
            look, found = (
                self.look(),
                self.cloud.ask(
                    "POST",
                    "/v1/search",
                    {"vector": record(0)["vector"], "k": 100, "regions": list(self.modes)},
                )[1],
            )
            self.note(
                "sync",
                st=200,
                **look,
                cloud=[[h["region"], h["id"], h["payload"]["w"]] for h in found["hits"]],
                versions=found["versions"],
                feeds={region: self.feed(region)[0] for region in self.modes},
            )
            self.marks = found["versions"] | (self.marks if self.random.random() < 0.6 else {})
        return None

    # The back office.

    def region(self):
        return self.random.choice(self.regions * 3 + list(self.modes))

    def reassign(self):
        self.regions = self.random.sample(list(self.modes), self.random.choice((1, 1, 2)))
        how = self.random.choice(({}, {"drop_first": True}, {"first": {"w": {"gt": 5}}}))
        with self.cloud.steady():
            self.office(
                "reassign",
                "PUT",
                f"/v1/devices/{self.name}",
                {"regions": self.regions} | how,
                regions=self.regions,
                how=list(how),
            )

    def change(self, op, region, path, body, **sent):
        t0, (status, answer) = now(), self.cloud.ask("POST", f"/v1/regions/{region}/{path}", body)
        if answer.get("promoted"):
            sent["uid"] = (
                self.cloud.ask("GET", f"/v1/regions/{region}/records/{quote(sent['id'], safe='')}")[
                    1
                ]
                .get("payload", {})
                .get("w")
            )
        self.note(op, t0, st=status, region=region, **sent, **answer)

    def upsert(self):
        with self.cloud.steady():
            self.change(
                "upsert",
                self.region(),
                "changes",
                {"upsert": [record(uid := next(self.uids)) | {"id": (id_ := self.id())}]},
                id=id_,
                uid=uid,
            )

    def remove(self):
        with self.cloud.steady():
            self.change("remove", self.region(), "changes", {"delete": [id_ := self.id()]}, id=id_)

    def promote(self):
        with self.cloud.steady():
            if self.modes[region := self.region()] == "hold":
                self.change(
                    "promote",
                    region,
                    "promote",
                    {"ids": [id_ := self.id()], "cursor": self.feed(region)[1]},
                    id=id_,
                )

    def roll_back(self):
        with self.cloud.steady():
            if version := self.marks.pop(region := self.region(), None):
                self.change("rollback", region, "rollback", {"version": version}, target=version)

    def delete_region(self):
        """It is made again at once. An upload that comes late may keep it from being deleted."""
        region = self.random.choice([region for region in self.modes if region not in self.regions])
        with self.cloud.steady():
            self.office(
                "set",
                "POST",
                f"/v1/regions/{region}/captures/ack",
                {"cursor": self.feed(region)[1]},
            )
            self.office("clear", "DELETE", f"/v1/regions/{region}", region=region)
            self.office("set", "PUT", f"/v1/regions/{region}", {"captures": self.modes[region]})
        self.marks.pop(region, None)


def main(binary, folder, seconds="180", seed="1"):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cloud = Cloud(str(Path(binary).resolve()), Path(folder).resolve(), float(seconds), int(seed))
    try:
        guarded(cloud.history, cloud.play)
    finally:
        cloud.binary = "false"  # no thread starts another
        [server.kill() for server in cloud.servers]
        cloud.store.process.kill(), shutil.rmtree(cloud.disk, ignore_errors=True)
    done = subprocess.run(
        [sys.executable, Path(__file__).with_name("order.py"), cloud.logs],
        stdout=subprocess.PIPE,
        text=True,
    )
    Path(folder, "report.txt").write_text(done.stdout)
    print(done.stdout, end="")
    return done.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if 2 < len(sys.argv) < 6 else __doc__)
