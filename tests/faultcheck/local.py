"""The whole test on one machine: sets up a cloud and its tablets, fails them under load, and
checks the record.

usage: local.py CELLSYNC_BINARY NEW_FOLDER [SECONDS] [SEED]
"""

import os

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import contextlib
import itertools
import multiprocessing
import resource
import secrets
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import orjson
from common import DIM, FILTERS, GROUPS, KINDS, SPAN, History, base_record, crc, now
from machine import Machine, watch_machine
from net import Net, reserve_port
from workload import Actor, Clients, guarded, hits

CORES = len(os.sched_getaffinity(0))
CROWD = int(os.environ.get("CROWD", min(15 * CORES, 150)))
SLOW_S, CALM_S = int(os.environ.get("SLOW_S", 50)), 16
REGIONS = {
    "north": {
        "captures": "share",
        "records": 8000,
        "churned": 1200,
    },  # the busiest, but for the crowd's shift change
    "south": {"captures": "hold", "records": 4000, "churned": 900},
    "mid": {
        "captures": "share",
        "records": 20_000,
        "churned": 900,
    },  # seeded and downloaded by new tablets
    "big": {
        "captures": "hold",
        "records": 320_000,
        "churned": 0,
    },  # large enough to be searched provisionally
    "calm": {
        "captures": "share",
        "records": 5000,
        "churned": 300,
    },  # changes seldom, so that polls are held
    "quiet": {"captures": "hold", "records": 1000, "churned": 300},  # the full tablet's
    "crowd": {"captures": "hold", "records": 200, "churned": 0},
    "late": {
        "captures": "share",
        "records": 200,
        "churned": 30,
    },  # where a paused node's request arrives late
}
APP, FLAKY = (
    ["capture", "look", "syncs"],
    [400_000, 400_000],
)  # a link is bytes a second, and bytes between cuts
TABLETS = {
    "t0": {"regions": ["north"], "steady": True},
    "t1": {"regions": ["south", "north"], "link": [2_000_000, 600_000], "jobs": [*APP, "bulk"]},
    "t2": {"regions": ["north"], "roams": ["south", "north"]},
    "t3": {"regions": ["north"], "ages": True, "link": [2_000_000, 1_000_000]},
    "t4": {"regions": ["south"], "ages": True},
    "t5": {"regions": ["north"], "flags": ["--manual-sync"], "link": [2_000_000, 1_000_000]},
    "t6": {"regions": ["south"], "wiped": True, "link": FLAKY},
    "t7": {"regions": ["south"], "steady": True, "jobs": APP[:2]},
    "t8": {
        "regions": ["south"],
        "roams": ["north", "south"],
        "only_adds": True,
    },  # a restore copies nothing of it
    "t9": {"regions": ["south"], "jobs": ["lone"], "only_adds": True},
    "full": {"regions": ["quiet"], "fills": True},
    "idle": {"regions": ["calm"], "jobs": ["look"]},
}


class Run:
    tablets, checkers = TABLETS, ("check.py", "doctor.py")

    def __init__(self, binary, folder, seconds, seed):
        self.folder, self.seconds, self.began = folder, seconds, now()
        self.disk, self.logs = folder / "disk", folder / "logs"
        for path in (folder, self.disk, self.logs):
            path.mkdir(parents=True)
        self.nodes = {f"n{n}": {"port": reserve_port()} for n in range(3)}
        self.config = {
            "binary": binary,
            "key": secrets.token_hex(24),
            "ca": str(folder / "ca.pem"),
            "disk": str(self.disk),
            "seed": seed,
            "ease": max(1, 5 / CORES),
            "nodes": self.nodes,
            "regions": REGIONS,
            "tablets": {},
        }
        self.history = History(self.logs, "main")
        self.history.write(
            "config", "test", regions=REGIONS, nodes=list(self.nodes), seed=seed, cores=CORES
        )
        self.net = Net(self.nodes, self.history)
        for slot, (name, tablet) in enumerate(self.tablets.items()):
            self.declare(
                name,
                **{"jobs": APP, "pause": 0.15}
                | ({"slot": slot} if name != "idle" else {})
                | tablet,
            )
        self.clients = self.start_clients()
        self.watcher = multiprocessing.get_context("fork").Process(
            target=watch_machine, args=(self.history, self.disk), daemon=True
        )
        self.watcher.start()
        self.machine, self.me = Machine(self.config, folder, self.history, self.net), self.actor()
        self.healing, self.mounted, self.bundles, self.parked, self.names = (
            threading.Event(),
            False,
            [],
            [],
            itertools.count(),
        )
        self.lasting, self.tokens, self.crowd = list(self.tablets), [], []

    def start_clients(self):
        return Clients(self.config, self.logs)

    def say(self, phase):
        print(f"{now() - self.began:4.0f} s  {phase}", flush=True)

    def actor(self):
        return Actor(self.config, self.history)

    def beside(self, job, *args):
        """Runs a job in a thread, with a client of its own."""
        thread = threading.Thread(
            target=guarded, args=(self.history, job, self.actor(), *args), daemon=True
        )
        thread.start()
        return thread

    def together(self, jobs):
        for thread in [self.beside(*job) for job in jobs]:
            thread.join()

    def declare(self, name, **tablet):
        self.history.write("tablet", name, settings=tablet)
        tablet["port"] = reserve_port()
        if "link" in tablet:
            tablet["ports"] = {node: reserve_port() for node in self.nodes}
            self.net("link", name, tablet["ports"], *tablet["link"])
        self.config["tablets"][name] = tablet

    def enrol(self, me, *names):
        tokens = me.enrol(names)
        self.tokens += tokens
        self.machine.tokens.update(zip(names, tokens, strict=False))

    def writer(self, me, region, ask=None):
        """The node that writes a region, which a reply to any of its tablets names."""
        bearer = {"Authorization": f"Bearer {self.machine.tokens['asker']}"}
        for node in ask or me.random.sample(me.nodes, len(me.nodes)):
            url = me.send(node, "POST", f"/sync/v1/regions/{region}/poll", b"", 2, bearer)[2].get(
                "cellsync-writer", ""
            )
            for name, settings in self.nodes.items():
                if url.rstrip("/").endswith(f":{settings['front']}"):
                    return name
        return me.random.choice(me.nodes)

    @contextlib.contextmanager
    def offline(self, *names, silent=False):
        self.net("cut", names, [(name, node) for name in names for node in self.nodes], silent)
        t0 = now()
        yield t0
        self.net("heal", names)
        self.machine.note("offline", names[0], t0)

    def new_cloud(self, store):
        machine = self.machine
        for node, settings in self.nodes.items():
            machine.kill(node), shutil.rmtree(self.disk / node, ignore_errors=True)
            settings["front"] = reserve_port()
        shutil.rmtree(store, ignore_errors=True)
        self.net("advertise", self.nodes)
        machine.store = store
        machine.begin_cloud()
        [machine.start(node) for node in self.nodes]
        shutil.copy(self.disk / "n0/ca.pem", self.config["ca"])
        me = self.actor()
        me.cloud("setup", "PUT", "/v1/collection", {"dim": DIM, "captures": "share"}, insist=True)
        return me

    def set_up(self):
        machine = self.machine
        self.declare("asker", regions=["north", "south", "crowd"])
        for _ in range(
            12
        ):  # addresses decide the writers, and one node is to write both of the busiest regions
            me = self.me = self.new_cloud(self.disk / "store")
            self.enrol(me, "asker")
            if self.writer(me, "north", ["n2"]) == self.writer(me, "crowd", ["n2"]):
                break
        for index, (region, settings) in enumerate(REGIONS.items()):
            me.cloud(
                "setup",
                "PUT",
                f"/v1/regions/{region}",
                {"captures": settings["captures"]},
                insist=True,
            )
            ids, groups = zip(
                *(base_record(region, settings, n) for n in range(settings["records"])),
                strict=False,
            )
            me.load(
                region,
                ids,
                groups,
                range(index * SPAN, index * SPAN + len(ids)),
                kept=settings["churned"],
                first=True,
            )
        (self.disk / "full").mkdir()
        mount = ["mount", "-t", "tmpfs", "-o", "size=64m", "faultcheck", self.disk / "full"]
        self.mounted = (
            bool(shutil.which("mount"))
            and not subprocess.run(mount, capture_output=True).returncode
        )
        self.enrol(me, *TABLETS)
        for name in TABLETS:
            machine.start(name)
        self.together(
            [(Actor.sync, name, 120) for name in ("idle", "full", "t0", "t7")]
            + [(self.bundle, "mid")]
        )
        for name in self.nodes:
            machine.stop(name), machine.snapshot(name), machine.start(name)
        self.together([(Actor.sync, name) for name in ("idle", "t0", "t7")])

    # Nodes fail.

    def fail_node(self, me, fault, node):
        machine, t0, seconds = self.machine, now(), me.random.uniform(7, 9)
        others = [name for name in self.nodes if name != node]
        peers = [pair for other in others for pair in ((node, other), (other, node))]
        if pairs := {
            "cut_from_nodes": peers,
            "cut_from_tablets": [("tablets", node)],
            "cut_off": [*peers, ("tablets", node)],
        }.get(fault):
            self.net("cut", node, pairs, True)
            time.sleep(seconds)
            self.net("heal", node)
        elif fault == "pause":
            machine.pause(node, seconds)
        elif fault == "slow":
            machine.slow(node, 12, 0.3, 0.03)
        elif fault == "kill_all":
            [machine.kill(name) for name in self.nodes]
            [machine.start(name) for name in self.nodes]
        else:
            machine.stop(node) if fault == "restart" else machine.kill(node)
            getattr(machine, fault)(node) if fault.endswith("disk") else None
            time.sleep(seconds if fault == "kill" else 1)
            machine.start(node)
        self.history.write("fault", node, t0, what=fault)

    def fail_nodes(self, me, seconds, first=()):
        """One fault at a time, mostly of a busy region's writer. Each kind has its turn."""
        kinds = [
            "kill",
            "pause",
            "cut_off",
            "cut_from_nodes",
            "cut_from_tablets",
            "restart",
            "old_disk",
            "empty_disk",
            "slow",
            "kill_all",
        ]
        end = now() + seconds
        for fault in itertools.chain(first, itertools.cycle(me.random.sample(kinds, len(kinds)))):
            if now() > end:
                return
            region = (
                "north" if fault == "slow" else me.random.choice(("north", "north", "south", None))
            )
            self.fail_node(
                me, fault, self.writer(me, region) if region else me.random.choice(me.nodes)
            )
            time.sleep(me.random.uniform(3, 4.5))

    def late_copy(self, me):
        """A write waits in a paused node. Its client gets it through another, and over a
        thousand writes follow."""
        node, *others = me.random.sample(me.nodes, len(me.nodes))
        bodies, sent = me.records(["late.b0"], ["late.c0"], "id")
        t0, call = now(), next(me.uids)

        def send(me, via):
            return me.cloud(
                "change",
                "POST",
                "/v1/regions/late/changes",
                {"upsert": bodies},
                keep=dict,
                via=via,
                call=call,
                timeout=150,
                headers={"Idempotency-Key": f"call-{call}"},
                region="late",
                records=sent,
                deletes=[],
                patches=[],
            )

        def go_on(me):
            me.nodes = others
            [me.change("late", deletes=["late.b0"]) for _ in range(130)]

        with self.machine.paused(node):
            time.sleep(0.3)
            waiting = self.beside(send, node)
            if any(send(me, via) for via in others * 2):
                self.together([(go_on,)] * 8)
        self.history.write("fault", node, t0, what="pause")
        waiting.join()

    # Tablets fail.

    def fail_tablets(self, me, ages):
        machine = self.machine
        faults = [("kill", name) for name in ("t1", "t2", "t3", "t4", "full")] + [
            ("pause", "t1"),
            ("pause", "t2"),
            ("stop", "t2"),
        ]
        faults += [("offline", "t1"), ("offline", "t3"), ("unindex", "t1"), ("unindex", "t2")]
        faults += [
            (fault, name)
            for fault in ("old_disk", "old_disk", "empty_disk", "snapshot")
            for name in ("t3", "t4")
            if ages
        ]
        for fault, name in itertools.chain(
            [("snapshot", "t3"), ("snapshot", "t4")] * ages,
            itertools.cycle(me.random.sample(faults, len(faults))),
        ):
            if self.healing.wait(me.random.uniform(1, 4)):
                return
            if fault == "pause":
                machine.pause(name, me.random.uniform(0.5, 4))
            elif fault == "offline":
                with self.offline(name, silent=me.random.random() < 0.5):
                    time.sleep(me.random.uniform(3, 6))
            else:
                machine.stop(name) if fault == "stop" else machine.kill(name)
                getattr(machine, fault)(name) if fault not in ("kill", "stop") else None
                time.sleep(me.random.uniform(0.1, 1))
                machine.start(name)

    def revoke(self, me, name, wipe, **sent):
        me.cloud(
            "revoke",
            "DELETE",
            f"/v1/devices/{name}?wipe={str(wipe).lower()}",
            insist=True,
            timeout=75,
            tablet=name,
            wipe=wipe,
            **sent,
        )

    def renew(self, me, name):
        self.machine.kill(name)
        self.enrol(me, name)
        self.machine.start(name)

    def wipe(self, me):
        """Orders a wipe of a tablet that has unconfirmed captures, and kills it as the order
        arrives and afterwards."""
        with self.offline("t6") as since:
            time.sleep(3)
            self.revoke(me, "t6", True, offline_since=since)
        time.sleep(me.random.uniform(0, 2))
        for _ in range(2):
            self.machine.kill("t6"), self.machine.start("t6")
            me.sync("t6")
            me.status_of("t6", wipe_due=True)
            time.sleep(2)

    def end_tokens(self, me):
        while not self.healing.wait(me.random.uniform(5, 15)):
            self.revoke(me, "t5", False)
            me.reassign("t8", me.random.choice(("north", "south")))
            self.wipe(me)
            self.renew(me, "t5"), self.renew(me, "t6")
            self.healing.wait(25)

    def fill(self, me):
        """Keeps a tablet's disk full. At the end it must still have uploaded its writes and
        taken the deletes."""
        if not self.mounted:
            return self.machine.note("skipped", "a full disk, as no tmpfs could be mounted")
        t0 = now()
        with open(self.disk / "full/filler", "wb", buffering=0) as filler:  # noqa: PTH123
            while True:
                with contextlib.suppress(OSError):
                    while filler.write(bytes(4096)):
                        pass
                if self.healing.wait(0.5):
                    break
            head = me.head("quiet", insist=True)["version"]
            me.sync("full")
            waiting = me.call("page", "full", "POST", "/v1/list", {"pending": True})[1]
            me.status_of("full", full_at=head, waiting=len(waiting["records"]) if waiting else None)
        (self.disk / "full/filler").unlink()
        self.machine.note("fill", "full", t0)
        return None

    # New tablets.

    def bundle(self, me, region):
        path = self.disk / f"{region}{next(self.names)}.bundle"
        for _ in range(3):
            low = me.head(region, insist=True)["version"]
            if me.command("bundle", "bundle", "--region", region, path, region=region):
                high = me.head(region, insist=True)["version"]
                self.bundles.append(
                    {
                        "path": str(path),
                        "region": region,
                        "low": low,
                        "high": high,
                        "bytes": path.stat().st_size,
                    }
                )
                return self.bundles[-1]
        raise RuntimeError("no bundle")

    def newcomer(self, me, region, **settings):
        self.declare(name := f"new{next(self.names)}", regions=[region], **settings)
        self.enrol(me, name)
        return name

    def inspect(self, me, name, groups=6):
        region = self.config["tablets"][name]["regions"][0]
        for n in range(groups):
            me.search(
                name, group=f"{region}.c{me.skewed(GROUPS, 2)}" if n else f"{region}.imported"
            )
        me.search(name, group=f"{name}.0")

    def half_download(self, me, captures=True):
        """A tablet that was killed in its first download, after any share of it."""
        name = self.newcomer(me, "mid", link=[6_000_000, 0])
        self.machine.start(name)
        goal, deadline = (
            me.random.choice((0.03, 0.2, 0.5, 0.8)) * self.bundles[0]["bytes"],
            now() + 40,
        )
        while self.net("counts")[name]["down"] < goal and now() < deadline:
            me.search(name, group=f"mid.c{me.skewed(GROUPS, 2)}")
            time.sleep(0.02)
        if captures and me.random.random() < 0.5:
            me.add(name, [f"k{next(me.uids)}" for _ in range(3)], f"{name}.0")
            self.config["tablets"][name]["has_captures"] = True
        self.machine.kill(name)
        return name

    def kill_seeding(self, me, name, bundle):
        self.machine.start(name, "--seed", bundle["path"], "--manual-sync", wait=False)
        self.machine.processes[name].settled.wait(
            me.random.uniform(0.05, 1) * bundle["bytes"] / 35e6
        )
        self.machine.kill(name)
        self.config["tablets"][name]["tried"] = max(
            self.config["tablets"][name].get("tried", 0), bundle["high"]
        )

    def seed(self, me, name, bundle, keep=False):
        """Opens a tablet with a bundle, looks at it, syncs it, and looks again."""
        tablet = self.config["tablets"][name]
        if is_up := bundle and self.machine.start(name, "--seed", bundle["path"], "--manual-sync"):
            # It may skip a bundle that is older than another, and names no version if it may
            # have uploaded.
            is_due = tablet.get("tried", 0) <= bundle["high"] and not {
                "has_captures",
                "damaged",
            } & set(tablet)
            me.status_of(name, bundle=bundle, is_due=is_due)
        if is_up or self.machine.start(name, "--manual-sync"):
            self.inspect(me, name)
            me.sync(name, 25 if "damaged" in tablet else 90, newcomer=True)
            self.inspect(me, name)
        if not keep:
            self.machine.kill(name)
            shutil.rmtree(self.disk / name)

    def newcomers(self, me):
        while not self.healing.wait(2 * self.config["ease"]):
            if me.random.random() < 0.4:
                me.import_some("mid", 900), self.bundle(me, "mid")
            bundles = [bundle for bundle in self.bundles if bundle["region"] == "mid"]
            name = self.half_download(me) if me.random.random() < 0.6 else self.newcomer(me, "mid")
            for _ in range(me.random.randrange(3)):
                self.kill_seeding(me, name, me.random.choice(bundles))
            self.seed(me, name, me.random.choice(bundles))

    def arrive(self, me, name, region, rule, dropped=None):
        """Counts what has come of a first import, through a kill. The rest is counted before
        what should precede it."""

        def count(region, *rules):
            first = list(REGIONS).index(region) * SPAN
            rules = {"g": "base", "w": {"gte": first, "lt": first + SPAN}, "$and": list(rules)}
            return (me.call("aside", name, "POST", "/v1/count", {"filter": rules})[1] or {}).get(
                "count"
            )

        deadline, kill = now() + 60, me.random.randrange(3, 40)
        for turn in itertools.takewhile(lambda _: now() < deadline, itertools.count()):
            is_done = region in (me.status_of(name) or {}).get("versions", ())
            self.history.write(
                "arrival",
                name,
                to=region,
                rule=rule,
                rest=count(region, {"$not": FILTERS[rule]}),
                wanted=count(region, FILTERS[rule]),
                dropped=dropped and count(dropped),
            )
            if is_done:
                return
            if turn == kill:
                self.machine.kill(name), self.machine.start(name)
            time.sleep(0.1)

    def urgent(self, me):
        """New tablets with a `first` filter, which are then moved with another and with
        `drop_first`."""
        while not self.healing.wait(8):
            a, b = me.random.sample(range(len(FILTERS)), 2)
            name = self.newcomer(
                me, "calm", link=[600_000, 500_000], first=FILTERS[a], roams=["north"]
            )
            self.machine.start(name)
            self.arrive(me, name, "calm", a)
            me.reassign(name, "north", first=FILTERS[b], drop_first=True)
            self.arrive(me, name, "north", b, "calm")
            me.sync(name, 90, newcomer=True)
            self.machine.kill(name), shutil.rmtree(self.disk / name)

    def park(self, me):
        """Leaves half-finished tablets, and a bundle, from this point of the cloud's history."""
        me.import_some("mid", 900)
        bundle = self.bundle(me, "mid")
        self.kill_seeding(me, name := self.newcomer(me, "mid"), bundle)
        self.parked += [name, self.half_download(me)]
        return bundle

    def unpark(self, me, name, bundles):
        """Seeds a copy of a parked tablet from each bundle. One with captures has only one turn."""
        tablet = self.config["tablets"][name]
        if tablet.get("has_captures"):
            return self.seed(me, name, me.random.choice(bundles))
        for bundle in bundles:
            self.seed(me, self.copy(name), bundle)
        return None

    def copy(self, name, **settings):
        tried = self.config["tablets"][name].get("tried", 0)
        self.declare(
            copy := f"new{next(self.names)}", regions=["mid"], device=name, tried=tried, **settings
        )
        if (self.disk / name).exists():  # it may have been killed before it made its folder
            shutil.copytree(self.disk / name, self.disk / copy)
        return copy

    def damage(self, me):
        """Flips bits in each kind of file of a whole index and of a half-finished one, and then
        seeds or just syncs it."""
        half = self.half_download(me, captures=False)
        self.seed(me, whole := self.newcomer(me, "mid"), None, keep=True)
        self.machine.kill(whole)
        names = whole, half
        me.import_some("mid", 40)
        bundle = self.bundle(me, "mid")
        for name in names:
            kinds = {}
            for path in sorted((self.disk / name / "index/mid/replica").rglob("*")):
                if path.is_file() and path.stat().st_size:
                    kinds.setdefault(path.suffix or path.parent.name[:5], []).append(
                        path.relative_to(self.disk / name)
                    )
            # A single bit among the newest records has its own turns, as the next commit is the
            # first to read it.
            plays = [(kind, 1, None) for kind in kinds if kind == ".brief"] * 2 + list(
                itertools.product(kinds, [4], (bundle, None))
            )
            for kind, bits, seed in plays:
                if not self.healing.is_set():
                    copy = self.copy(name, damaged=True)
                    sizes = [(self.disk / name / path).stat().st_size for path in kinds[kind]]
                    for path in me.random.choices(kinds[kind], sizes, k=bits):
                        self.machine.flip(copy, self.disk / copy / path, me.random)
                    self.seed(me, copy, seed)

    def large(self, me):
        """A large first download, killed and searched as it goes, and a large seeding."""
        machine, total = self.machine, REGIONS["big"]["records"]
        name = self.newcomer(me, "big", link=[30_000_000, 0], large=True)
        kills, deadline = (
            sorted(me.random.uniform(0.05, 0.45) * total for _ in range(3)),
            now() + 240,
        )
        machine.start(name)
        me.add(name, [f"k{next(me.uids)}" for _ in range(3)], f"{name}.0")
        while (status := me.status_of(name)) and not status["complete"] and now() < deadline:
            if kills and status["count"] > kills[0]:
                if len(kills) == 3:  # with its link down, a list shows what has arrived
                    with self.offline(name):
                        time.sleep(1)
                        me.walk(name, limit=10_000)
                        [me.search(name, kind=kind) for kind in KINDS * 100]
                kills.pop(0), machine.kill(name), machine.start(name)
            for kind in KINDS * (4 if status["count"] >= total else 0) or KINDS[:1]:
                me.search(name, kind=kind)
            time.sleep(0.1 * (status["count"] < total))
        downloaded = self.net("counts")[name]["down"]
        self.lasting.append(name)
        [me.search(name, kind=kind) for kind in KINDS * 100]
        bundle = self.bundle(me, "big")
        self.history.write("download", name, bytes=downloaded, whole=bundle["bytes"])
        seeded = self.newcomer(me, "big", large=True)
        self.kill_seeding(me, seeded, bundle)
        self.seed(me, seeded, bundle, keep=True)
        [me.search(seeded, kind=kind) for kind in KINDS * 100]
        machine.kill(seeded), shutil.rmtree(self.disk / seeded), os.unlink(bundle["path"])  # noqa: PTH108
        self.large_tablet = name

    def retrain(self, me, *pauses):
        for pause in pauses or (0,):
            if pause and self.healing.wait(pause):
                return
            me.once("retrain", "/v1/retrain", {})

    # A shift change.

    def muster(self, me, names):
        for name in names:
            self.machine.start(name)
            me.add(
                name, [f"k{next(me.uids)}" for _ in range(500 + 15 * SLOW_S)], "bulk", look=False
            )

    def watch_crowd(self, me, names):
        """Notes each size of each tablet's backlog, and when it was first and last seen."""
        falls, t0 = {name: [] for name in names}, now()
        while (
            left := [n for n in names if not falls[n] or falls[n][-1][1]]
        ) and now() < t0 + SLOW_S + 150:
            for name in left:
                asked, (status, text, _) = now(), me.send(name, "GET", "/v1/status")
                pending = orjson.loads(text)["pending"] if status == 200 else None
                if pending is not None and (not falls[name] or pending < falls[name][-1][1]):
                    falls[name].append([now(), pending, now()])
                elif pending is not None:
                    falls[name][-1][2] = asked
            time.sleep(max(0.08, CROWD / 800))
        for name in names:
            self.history.write(
                "backlog", name, t0, falls=falls[name], rate=self.config["tablets"][name]["link"][0]
            )
            me.sync(name, 20, audit="first")

    def shift_change(self):
        """A crowd with a backlog reconnects at 200 kbps. Two nodes are lost in turn, and then
        its region's writer is slow."""
        names, me = [f"c{n}" for n in range(CROWD)], self.me
        for name in names:
            self.declare(name, regions=["crowd"], link=[25_000, 0, 0.1], crowd=True)
        self.enrol(me, *names)
        shares = [names[n::6] for n in range(min(6, CROWD))]
        with self.offline(*names):
            self.together((self.muster, share) for share in shares)
        watchers = [self.beside(self.watch_crowd, share) for share in shares]
        time.sleep(10)
        self.fail_node(me, "pause", writer := self.writer(me, "crowd"))
        time.sleep(7)
        self.fail_node(me, "cut_off", me.random.choice(me.nodes))
        time.sleep(7)
        t0 = now()
        self.machine.slow(writer, SLOW_S, me.random.uniform(0.5, 0.9), 0.004)
        self.history.write("fault", writer, t0, what="slow")
        [watcher.join() for watcher in watchers]
        for name in names:
            self.machine.kill(name), shutil.rmtree(self.disk / name)

    # The rounds.

    def audit(self, which):
        self.clients.close("office", "tablets")
        self.together((Actor.drain, name, which) for name in self.lasting)
        self.together(
            [(Actor.audit_region, region, which) for region in REGIONS]
            + [(Actor.audit_tablet, name, which) for name in self.lasting]
        )

    def lose_tablet(self, me):
        """A tablet that only adds is wiped once all is confirmed."""
        self.machine.start(name := self.newcomer(me, "late", wiped=True))
        me.add(name, [f"k{next(me.uids)}" for _ in range(5)], f"{name}.0")
        me.sync(name)
        self.revoke(me, name, True, offline_since=now())
        me.sync(name), me.status_of(name, wipe_due=True)
        self.machine.kill(name)

    def restore(self):
        """Backs up under load, goes on, and then goes back. The tablets' apps never stop."""
        machine, me, backup = self.machine, self.me, self.disk / "backup"
        self.healing.clear()
        self.clients.open("office", "tablets")
        me.reassign("t8", "south")
        if (
            updates := self.config["seed"] % 2
        ):  # the backup below is then an update, which follows an interrupted one
            me.command("command", "backup", "--store", machine.store, backup, what="backup")
        bundles = [self.park(me)]
        if updates:
            me.command(
                "aside",
                "backup",
                "--store",
                machine.store,
                backup,
                timeout=me.random.uniform(0.1, 1),
            )
            me.command("verify", "verify", "--store", backup, what="an interrupted update")
        self.clients.close("churn")  # a patch must know which vector it met
        low = {region: me.head(region, insist=True)["version"] for region in REGIONS}
        t0, done = (
            now(),
            me.command("command", "backup", "--store", machine.store, backup, what="backup"),
        )
        high = {region: me.head(region, insist=True)["version"] for region in REGIONS}
        self.history.write("backup", "test", t0, low=low, high=high)
        self.clients.open("churn")
        if not done:
            return
        threads = [
            self.beside(self.fail_tablets, False),
            self.beside(self.wipe),
            self.beside(self.fail_nodes, 1, ["kill"]),
            self.beside(
                lambda me: me.command("verify", "verify", "--store", backup, what="the backup")
            ),
        ]
        self.retrain(me)
        self.revoke(me, "t5", False)
        bundles.append(self.park(me))
        me.reassign("t8", "north")  # so it has left the region that will lose its captures
        self.lose_tablet(me)
        [thread.join() for thread in threads[1:]]
        self.clients.close("office", "reads")
        cursor = me.audit_region("north", "lost")
        t0 = now()
        [me.random.choice((machine.kill, machine.stop))(node) for node in self.nodes]
        self.history.write(
            "restore", "test"
        )  # no node confirms anything in the lost store from here on
        me.command(
            "command", "restore", "--store", backup, "--lost-store", machine.store, what="restore"
        )
        threads.append(self.beside(lambda _, lost=machine.store: shutil.rmtree(lost)))
        machine.store = backup
        [machine.start(node) for node in self.nodes]
        self.history.write("fault", "all", t0, what="restore")
        [me.head(region, insist=True) for region in REGIONS]
        me.page("north", "stale", cursor, 0, insist=True)
        self.clients.open("office", "reads")
        self.say("after the restore")
        threads.append(self.beside(self.fail_nodes, 10, ["pause", "old_disk"]))
        self.retrain(me)
        bundles.append(self.park(me))
        self.renew(me, "t5"), self.renew(me, "t6")
        for at in range(0, len(self.parked), max(2, CORES // 2)):
            self.together(
                (self.unpark, name, bundles) for name in self.parked[at : at + max(2, CORES // 2)]
            )
        self.healing.set()
        [thread.join() for thread in threads]

    def fork(self):
        """In a small cloud of its own, the store goes back and repeats a version's number before
        `restore --accept-loss`.

        It goes back to a plain copy under nodes with empty disks, so nothing can tell them to
        refuse that write.
        New tablets have begun to download that version. They go on for a few bytes, and are then
        seeded with its bundle.
        """
        machine, store, backup, bundle = (
            self.machine,
            self.disk / "small",
            self.disk / "small.backup",
            self.disk / "small.bundle",
        )

        def upsert(count):
            records = me.records([f"r{n}" for n in range(count)], ["fork"] * count, "id")[0]
            return me.once("aside", "/v1/regions/fork/changes", {"upsert": records}, keep=None)

        def sync(name, **budget):
            return me.call("aside", name, "POST", "/v1/sync", {"timeout_s": 10, **budget})[0]

        me = self.new_cloud(store)
        upsert(20)
        budgets = {
            self.newcomer(me, "fork", flags=["--manual-sync"]): pair
            for pair in itertools.product((100, 200, 2000), (100, 300, 1000))
        }
        [machine.stop(node) for node in self.nodes]
        shutil.copytree(store, backup)
        [machine.start(node) for node in self.nodes]
        lost = upsert(25)
        me.command("command", "bundle", "--region", "fork", bundle, what="bundle")
        for name, (first, _) in budgets.items():
            machine.start(name), sync(name, max_bytes=first), machine.kill(name)
        [(machine.kill(node), machine.empty_disk(node)) for node in self.nodes]
        machine.store = backup
        [machine.start(node) for node in self.nodes]
        again = upsert(70)
        if not (lost and again and lost["version"] == again["version"]):
            self.history.write(
                "broken",
                "test",
                error=f"no version's number was repeated: {lost}, and then {again}",
            )
        me.command("command", "restore", "--accept-loss", what="restore")
        wanted = hits(
            [
                orjson.loads(line)
                for line in me.send("n0", "GET", "/v1/regions/fork/export")[1].splitlines()
            ]
        )
        for name, (_, second) in budgets.items():
            machine.start(name), sync(name, max_bytes=second), machine.kill(name)
            if machine.start(name, "--seed", bundle) or machine.start(name):
                status, page = sync(name), me.call("aside", name, "POST", "/v1/list", {})[1]
                self.history.write(
                    "forked",
                    name,
                    synced=status,
                    has=page and hits(page["records"])["hits"],
                    wanted=wanted["hits"],
                )
            machine.kill(name)

    def inspect_folder(self, me, name):
        status, out = me.status_of(name), self.disk / f"{name}.export"
        self.machine.stop(name)
        me.command("verify", "verify", self.disk / name, who=name, what=name)

        def keep(_):
            rows = [orjson.loads(line) for line in out.read_bytes().splitlines()]
            return hits(rows) | {
                "crcs": [crc(row["vector"]) for row in rows],
                "at": (status or {}).get("versions", {}),
            }

        me.command("rescue", "export", "--device", self.disk / name, out, who=name, keep=keep)

    def play(self):
        me = self.me
        self.set_up()
        self.say("no faults")
        self.history.write("began", "test")
        self.clients.open("reads", "office", "churn", "tablets")
        time.sleep(CALM_S)
        self.say("nodes and tablets fail")
        threads = [
            self.beside(job)
            for job in (
                self.end_tokens,
                self.fill,
                self.newcomers,
                self.damage,
                self.large,
                self.urgent,
            )
        ]
        threads += [self.beside(self.fail_tablets, True), self.beside(self.retrain, 20, 50)]
        self.fail_nodes(me, self.seconds)
        self.late_copy(me)
        self.healing.set()
        [thread.join() for thread in threads]
        self.say(f"a shift change of {CROWD} tablets, with a lost and a slow node")
        self.shift_change()
        self.say("all must converge")
        self.audit("first")
        me.audit_log()
        me.sync(self.large_tablet, before_retrain=True)
        self.retrain(me)
        me.sync(self.large_tablet, after_retrain=True)
        self.say("a backup, and the time that will be lost")
        self.restore()
        self.say("all must converge again")
        self.audit("last")
        self.inspect_disks()
        self.say("a store whose versions repeat")
        self.fork()
        self.read_logs()

    def inspect_disks(self):
        self.clients.close("reads")
        self.together(
            [(self.inspect_folder, name) for name in self.lasting]
            + [
                (
                    lambda me: me.command(
                        "verify", "verify", "--store", self.machine.store, what="the store"
                    ),
                )
            ]
        )
        [self.me.head(region, insist=True) for region in REGIONS]

    def read_logs(self):
        logs = {path.name: path.read_text(errors="replace") for path in self.logs.glob("*.log")}
        self.history.write(
            "logs",
            "test",
            cuts=sum(link["cuts"] for link in self.net("counts").values()),
            secrets=[
                name
                for name, text in logs.items()
                if any(s in text for s in (self.config["key"], *self.tokens))
            ],
            panics=[name for name, text in logs.items() if "panicked" in text],
        )

    def close(self):
        for process in (*self.clients.processes, self.watcher):
            process.kill()
        self.machine.close()
        self.net.process.kill()
        if self.mounted:
            subprocess.run(["umount", "-l", self.disk / "full"])
        shutil.rmtree(self.disk, ignore_errors=True) if "KEEP" not in os.environ else None


def main(binary, folder, seconds="110", seed="1", kind=Run):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    resource.setrlimit(
        resource.RLIMIT_NOFILE, (min(resource.getrlimit(resource.RLIMIT_NOFILE)[1], 65536),) * 2
    )
    run = kind(str(Path(binary).resolve()), Path(folder).resolve(), float(seconds), int(seed))
    try:
        guarded(run.history, run.play)
    finally:
        run.close()
    run.say("checking")
    scripts = [
        subprocess.Popen(
            [sys.executable, Path(__file__).with_name(name), run.logs],
            stdout=subprocess.PIPE,
            text=True,
        )
        for name in run.checkers
    ]
    report = "".join(script.communicate()[0] for script in scripts)
    (run.folder / "report.txt").write_text(report)
    print(report, end="")
    run.say("done")
    return scripts[0].returncode or (2 if scripts[-1].returncode else 0)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if 2 < len(sys.argv) < 6 else __doc__)
