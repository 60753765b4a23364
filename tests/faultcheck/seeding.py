"""Seeds open tablets while they search, add, delete and sync, each with one mishap.

usage: seeding.py [SEED] [ROUNDS], with tests/faults/lib on PYTHONPATH

The back office writes and deletes batches meanwhile. It prints each wrong answer, and then exits 1.
"""

import itertools
import os
import random
import shutil
import sys
import threading
import time
from collections import Counter

from bucket import attempt, vectors
from link import Link
from rig import Refused, Rig

BASE, BATCH, VECTORS = 120_000, 5, vectors(1000, 64, seed=1)
MISHAPS = ("none", "kill", "hang_up", "twice", "stick_out", "wipe", "move", "offline")
INF, TRIED, BROKEN = float("inf"), Counter(), []


def hold(check, holds, *why):
    TRIED[check] += 1
    if not holds and (line := (check, why[0])) not in BROKEN:
        BROKEN.append(line), print("BROKEN", check, str(why)[:700], flush=True)


def status_and_answer(call):
    try:
        return 200, call()
    except Refused as refusal:
        return refusal.status, str(refusal)


class Office:
    def __init__(self, rig, draws):
        self.rig, self.node, self.draws, self.bundles = rig, rig.node(), draws, {}
        self.spans, self.is_done = {"share": {}, "hold": {}}, False
        for region in self.spans:
            rig.load(region, vectors(BASE, 64))
            self.node.call("PUT", f"/v1/regions/{region}", {"captures": region})
            self.bundles[region] = []
        self.writing = threading.Lock()

    def write(self):
        for batch in itertools.takewhile(lambda _: not self.is_done, itertools.count(1)):
            for region, spans in self.spans.items():
                with self.writing:
                    live = [b for b, (_, end) in spans.items() if end == INF]
                    if len(live) > 20:
                        gone = self.draws.choice(live)
                        ids = [f"o{gone}.{n}" for n in range(BATCH)]
                        spans[gone][1] = self.node.change(region, delete=ids)
                    records = [
                        {"id": f"o{batch}.{n}", "vector": VECTORS[n], "payload": {"b": batch}}
                        for n in range(BATCH)
                    ]
                    spans[batch] = [self.node.change(region, upsert=records), INF]
            time.sleep(0.5)

    def at(self, region, version):
        with self.writing:
            return {b: BATCH for b, (lo, hi) in self.spans[region].items() if lo <= version < hi}

    def bundle(self, region):
        version = self.node.call("GET", f"/v1/regions/{region}")["version"]
        path = self.rig.dir / f"{region}{len(self.bundles[region])}.bundle"
        self.rig.cli("bundle", "--region", region, path)
        self.bundles[region].append((path, version))


class Round:
    def __init__(self, office, name, mishap, draws):
        self.office, self.rig, self.name, self.mishap = office, office.rig, name, mishap
        self.draws, self.region = draws, draws.choice(list(office.spans))
        self.is_manual, self.adds, self.has_older = (draws.random() < p for p in (0.4, 0.7, 0.3))
        self.what = f"{name}: {mishap} in {self.region}, " + ", ".join(
            flag for flag in ("is_manual", "adds", "has_older") if getattr(self, flag)
        )
        self.link = Link(office.node.port)
        self.link.bytes_per_s = 100_000
        flags = ["--manual-sync"] * self.is_manual
        self.tablet = self.rig.tablet(name, self.link.url, self.region, flags)
        self.saved, self.live, self.unsure, self.shown = set(), set(), set(), {}
        self.is_done = False

    def ask(self, path, body):
        status, answer = status_and_answer(lambda: self.tablet.call("POST", path, body))
        is_down = (status == 0 and self.mishap == "kill") or self.mishap == "wipe"
        hold("it answers", status == 200 or is_down, self.what, path, answer)
        return answer if status == 200 else time.sleep(0.05)

    def look(self):
        found = self.ask("/v1/search", {"vector": VECTORS[0], "own_captures": True, "k": 1000})
        if found and self.mishap not in ("wipe", "move"):
            has = {hit["id"] for hit in found["hits"]} - self.unsure
            hold("just its captures", has == self.live - self.unsure, self.what, has ^ self.live)
        if found := self.ask("/v1/count", {"by": "b"}):
            groups = {group["value"]: group["count"] for group in found["groups"]}
            for region, version in found["versions"].items():
                hold("versions grow", version >= self.shown.get(region, 0), self.what, found)
                self.shown[region] = version
            if list(found["versions"]) == [self.region] and found["complete"]:
                is_whole = groups == self.office.at(self.region, self.shown[self.region])
                hold("one whole version", is_whole and found["count"] >= BASE, self.what, found)
            elif self.mishap not in ("wipe", "move"):
                hold("no version is given up", not self.shown, self.what, found)
                hold("incomplete is said", not found["complete"], self.what, found)

    def app(self):
        for n in itertools.takewhile(lambda _: not self.is_done, itertools.count()):
            if self.adds and self.live and n % 3 == 0:
                self.live.remove(id_ := self.draws.choice(sorted(self.live)))
                if self.ask("/v1/delete", {"ids": [id_]}) is None:
                    self.unsure.add(id_)
            elif self.adds and n < 900:
                id_, record = f"{self.name}/{n}", {"key": str(n), "vector": VECTORS[n]}
                for known in (
                    (self.saved, self.live)
                    if self.ask("/v1/add", {"records": [record]})
                    else (self.unsure,)
                ):
                    known.add(id_)
            self.look(), time.sleep(0.02)

    def syncs(self):
        while self.is_manual and not self.is_done:
            status_and_answer(lambda: self.tablet.sync(1)), time.sleep(self.draws.random())

    def seed(self, path, timeout=120):
        body = {"bundle": str(path)}
        return status_and_answer(
            lambda: self.tablet.call("POST", "/v1/seed", body, timeout=timeout)
        )

    def strike(self, stick, after_s):
        time.sleep(after_s)
        if self.mishap == "kill":
            self.tablet.restart()
        elif self.mishap == "twice":
            self.seed(self.draws.choice(self.office.bundles[self.region])[0])
        elif self.mishap == "stick_out":
            os.truncate(stick, 0)
        elif self.mishap == "wipe":
            self.office.node.call("DELETE", f"/v1/devices/{self.name}?wipe=true")
        elif self.mishap == "move":
            other = {"share": "hold", "hold": "share"}[self.region]
            self.office.node.call("PUT", f"/v1/devices/{self.name}", {"regions": [other]})
        elif self.mishap == "offline":
            self.link.online = False

    def play(self, seeding_s):
        tablet, bundles = self.tablet, self.office.bundles[self.region]
        if self.has_older:
            self.seed(bundles[0][0])
        threads = [threading.Thread(target=job) for job in (self.app, self.syncs)]
        [thread.start() for thread in threads], time.sleep(self.draws.choice((0, 0, 1, 3)))
        path, version = self.draws.choice(bundles[1:])
        stick = shutil.copy(path, self.rig.dir / f"{self.name}.stick")
        after_s = self.draws.uniform(0.02, seeding_s)
        (striker := threading.Thread(target=self.strike, args=(stick, after_s))).start()
        status, answer = self.seed(stick, after_s if self.mishap == "hang_up" else 120)
        striker.join()
        causes = {
            "kill": [0],
            "hang_up": [0],
            "stick_out": [400],
            "wipe": [502],
            "move": [400],
        }
        hold("it seeds", status in (200, *causes.get(self.mishap, ())), self.what, answer)
        TRIED[f"{self.mishap}, {'in time' if status != 200 else 'answered'}"] += 1
        if status != 200 and self.mishap not in ("wipe", "move"):
            status, answer = self.seed(path)
            hold("it seeds again", status == 200, self.what, answer)
        if status == 200 and self.mishap not in ("wipe", "move"):
            has_it = answer["versions"].get(self.region, 0) >= version
            hold("it has the bundle", has_it or self.adds, self.what, answer)
        time.sleep(1)
        self.link.online, self.link.bytes_per_s = True, 0
        synced = status_and_answer(lambda: tablet.sync(120))
        self.is_done = True
        [thread.join() for thread in threads]
        if self.mishap == "wipe":
            after = tablet.status()
            hold("a wipe erases", after["wiped"] and after["count"] < 1000, self.what, after)
        else:
            after = tablet.sync(120)
            hold("it syncs", synced[0] == 200 and after["complete"], self.what, synced, after)
            self.look()
            fed = Counter(id_ for r in self.office.spans for id_, _ in self.office.node.feed(r))
            hold("fed once", {fed[id_] for id_ in self.saved} <= {1}, self.what)
        if self.mishap not in ("wipe", "move"):
            downloaded = self.link.carried[1] / path.stat().st_size
            hold("the bundle spares the download", downloaded < 0.5, self.what, downloaded)
        tablet.kill()
        verified = attempt(self.rig, "verify", self.rig.dir / self.name)
        hold("no damage", verified[0] == 0, self.what, verified)
        shutil.rmtree(self.rig.dir / self.name), stick.unlink()


def main(seed=1, rounds=32):
    with Rig() as rig:
        office = Office(rig, random.Random(seed))
        (writer := threading.Thread(target=office.write, daemon=True)).start()
        for region in [*office.spans] * 3:
            office.bundle(region)
        timed = Round(office, "timed", "none", random.Random(seed))
        began = time.monotonic()
        timed.seed(office.bundles[timed.region][0][0]), timed.tablet.kill()
        seeding_s = time.monotonic() - began

        def lane(first):
            for n in range(first, rounds, 4):
                round_ = Round(office, f"t{n}", MISHAPS[n % 8], random.Random(f"{seed} {n}"))
                outcome = status_and_answer(lambda: round_.play(seeding_s))
                round_.is_done = True
                hold("it plays to its end", outcome[0] == 200, round_.what, outcome)

        lanes = [threading.Thread(target=lane, args=(first,)) for first in range(4)]
        [thread.start() for thread in lanes], [thread.join() for thread in lanes]
        office.is_done = True
        writer.join()
    hold("it plays to its end", TRIED["it plays to its end"] == rounds, "a thread failed")
    print(f"a seeding takes {seeding_s:.1f} s; {len(BROKEN)} broken; checked: {dict(TRIED)}")
    return bool(BROKEN)


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
