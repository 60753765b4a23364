"""Tablets with automatic sync capture, correct and delete without pause, while the office changes
capture modes, promotes by order, rolls back and moves them, under a small `keep_captures`. Nodes
and tablets fail meanwhile.

    python3 online.py NEW_FOLDER SECONDS SEED

Every list of a tablet's own captures is recorded, and judged at the end. DOCTOR=1 falsifies the
record.
"""

import os
import random
import secrets
import shutil
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from cluster import Cluster, http_call
from judge import DIM, vector
from rig import Tablet

KEEPS, counts, broken = (0, 5, 40, 100_000), Counter(), Counter()


def hold(name, holds, *why):
    counts[name] += 1
    if not holds:
        broken[name] += 1
        broken[name] < 4 and print(name, str(why)[:500])


class Site:
    """One tablet with two regions of its own, and their back office."""

    def __init__(self, cluster, number, seed):
        self.cluster, self.name, self.dice = (
            cluster,
            f"t{number}",
            random.Random(f"{seed} {number}"),
        )
        self.regions, self.keep = [f"r{number}a", f"r{number}b"], KEEPS[number % 4]
        self.captures, self.lists, self.promoted, self.versions = {}, [], set(), {}
        for region in self.regions:
            self.ask(
                "PUT", f"/v1/regions/{region}", {"captures": "hold", "keep_captures": self.keep}
            )
        token = self.ask(
            "POST", "/v1/devices", {"devices": [{"name": self.name, "regions": self.regions}]}
        )["tokens"][0]
        env = cluster.env | {"CELLSYNC_TOKEN": token, "CELLSYNC_LOCAL_KEY": cluster.key}
        args = ["device", "--dir", cluster.dir / self.name, "--cloud", ",".join(cluster.urls)]
        self.tablet = Tablet(args, env, cluster.key, cluster.dir / f"{self.name}.log")
        self.tablet.start(), self.tablet.sync(60)

    def ask(self, method, path, body=None):
        headers, deadline = (
            {"Idempotency-Key": secrets.token_hex(), "cellsync-orders": "1"},
            time.time() + 150,
        )
        while time.time() < deadline:
            status, answer = http_call(
                random.choice(self.cluster.ports), self.cluster.key, method, path, body, headers, 3
            )
            if status not in (0, 429) and status < 500:
                hold("no valid request is refused", status == 200, path, answer)
                return answer
            time.sleep(0.05)
        raise TimeoutError(path)

    def app(self, until):
        live, dice = {}, self.dice
        while time.time() < until:
            if (deed := dice.random()) < 0.25 and live:
                key = dice.choice(list(live)[-8:])
                self.tablet.call("POST", "/v1/delete", {"ids": [f"{self.name}/{key}"]})
                self.captures[live.pop(key)]["deleted"] = len(self.lists)
            if deed > 0.12:
                n = len(self.captures) + 1
                key = key if deed < 0.25 and live and key not in live else f"k{n}"
                self.tablet.call(
                    "POST",
                    "/v1/add",
                    {"records": [{"key": key, "vector": vector(n), "payload": n}]},
                )
                live[key], self.captures[n] = (
                    n,
                    {"id": f"{self.name}/{key}", "added": len(self.lists)},
                )
            for _ in range(3):
                page = self.tablet.call("POST", "/v1/list", {"own_captures": True, "limit": 10_000})
                self.lists.append([it["payload"] for it in page["records"]])
                time.sleep(0.03)
            if (deed := dice.random()) < 0.02:
                self.tablet.restart()
            elif deed < 0.3:
                http_call(
                    self.tablet.port,
                    self.tablet.key,
                    "POST",
                    "/v1/sync",
                    {"timeout_s": dice.random() / 10},
                )
        self.live = live

    def office(self, until):
        dice, cursors, _fed = random.Random(self.name), dict.fromkeys(self.regions, ""), {}
        while time.time() < until:
            region, deed = dice.choice(self.regions), dice.random()
            at = f"/v1/regions/{region}"
            if deed < 0.25:
                self.ask("PUT", at, {"captures": dice.choice(("hold", "share"))})
                counts["(changes of mode)"] += 1
            elif deed < 0.75:
                page = self.ask("GET", f"{at}/captures?after={cursors[region]}")
                cursors[region] = page["next"]
                picks = {it["id"]: it for it in page["captures"] if dice.random() < 0.5}
                answer = self.ask(
                    "POST",
                    at + "/promote",
                    {"captures": [{"id": id, "order": it["order"]} for id, it in picks.items()]},
                )
                self.promoted |= {picks[id]["payload"] for id in answer["promoted"]}
                self.versions.setdefault(region, []).append(answer["version"])
            elif deed < 0.9 and region in self.versions:
                self.ask(
                    "POST", at + "/rollback", {"version": dice.choice(self.versions[region][-4:])}
                )
                counts["(rollbacks)"] += 1
            elif deed > 0.95:
                self.ask(
                    "PUT", f"/v1/devices/{self.name}", {"regions": dice.sample(self.regions, 2)}
                )
                counts["(moves)"] += 1
            time.sleep(0.15)

    def judge(self):
        self.tablet.sync(120)
        fed, found, ids = Counter(), {}, list({it["id"] for it in self.captures.values()})
        for region in self.regions:
            fed.update(
                it["payload"]
                for it in self.ask("GET", f"/v1/regions/{region}/captures?limit=10000")["captures"]
            )
            for it in self.ask("POST", f"/v1/regions/{region}/captures/lookup", {"ids": ids})[
                "ids"
            ]:
                found |= {it["payload"]: (it["state"], region)} if it["payload"] else {}
        last = [
            it["payload"]
            for it in self.tablet.call("POST", "/v1/list", {"limit": 10_000})["records"]
        ]
        if os.environ.get("DOCTOR"):
            gone = next(n for n, it in self.captures.items() if "deleted" in it)
            fed[1] += 1
            self.lists.append([gone, gone])
            found |= dict.fromkeys(range(10**6, 10**6 + 50), ("held", self.regions[0])) | {
                -1: ("record", "")
            }
            last += range(10**6, 10**6 + 50)
        hold("each capture is fed once", fed == Counter(list(self.captures)), self.name)
        hold(
            "the cloud has just the live captures",
            set(found) == set(self.live.values()),
            self.name,
            set(found) ^ set(self.live.values()),
        )
        hold(
            "a tablet has each record",
            all(n in last for n, it in found.items() if it[0] == "record"),
            self.name,
        )
        for region in self.regions:
            shown = [n for n in last if found.get(n) == ("held", region)]
            hold("keep_captures is kept", len(shown) <= self.keep, self.name, shown)
        counts["(captures)"] += len(self.captures)
        counts["(promoted)"] += len(self.promoted)
        shared = {n for n, it in found.items() if it[0] == "record" and n not in self.promoted}
        for at, shown in enumerate(self.lists):
            hold("no capture is listed twice", len(set(shown)) == len(shown), self.name, at)
            shown, newer = set(shown), 0
            for n, it in reversed(self.captures.items()):
                if it["added"] > at:
                    continue
                if at >= it.get("deleted", 10**9):
                    hold("deletes stay deleted", n not in shown, self.name, at, n, it)
                elif n in shared or newer < self.keep:
                    hold(
                        "a shared capture stays" if n in shared else "a held capture stays",
                        n in shown,
                        self.name,
                        at,
                        n,
                        it,
                    )
                newer += n not in shared


def main(folder, seconds, seed):
    (folder := Path(folder).resolve()).mkdir()
    cluster, sites = Cluster(folder, os.environ.get("STORE", "folder")), []
    try:
        cluster.nodes[0].call("PUT", "/v1/collection", {"dim": DIM})
        sites += [Site(cluster, number, seed) for number in range(8)]
        until = time.time() + float(seconds)
        threads = [
            threading.Thread(target=job, args=(until,))
            for it in sites
            for job in (it.app, it.office)
        ]
        [it.start() for it in threads]
        cluster.torment(until, seed, float(os.environ.get("GAP", 10)))
        [it.join() for it in threads]
        [it.judge() for it in sites]
    finally:
        [it.tablet.kill() for it in sites], cluster.close()
        [shutil.rmtree(it) for it in folder.iterdir() if it.is_dir()]
    print(dict(Counter(it["fault"] for it in cluster.faults)))
    for name, count in sorted(counts.items()):
        print(f"{'BROKEN' if broken[name] else '':7}{name}: {count}", broken[name] or "")
    return bool(+broken)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 4 else __doc__)
