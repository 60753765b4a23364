"""Three nodes of 0.4.0 are replaced one at a time, while three tablets of 0.4.0 capture, delete and
sync, and the back office upserts and deletes. Then each tablet is upgraded with writes pending.
Each stage lasts for a number of rounds, and no verdict rests on time. Needs CELLSYNC_0_4_0_BIN.

Right: the feed has every capture once, with its vector. A sync brings every write that was
confirmed before it. In the end each tablet finds exactly the live records, and the store verifies.
CONTROL=1 runs this release throughout.
"""

import contextlib
import itertools
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from bucket import attempt, last_line, staged, vectors
from rig import Refused, binary

ROUNDS = 5
BASE = 300
PASSING = (0, 429, 502, 503, 504)


class BrokenPromiseError(Exception):
    """The product has broken a promise."""


def require(holds, complaint):
    if not holds:
        raise BrokenPromiseError(complaint)


def persistently(servers, call):
    """Asks the servers in turn, as a balancer does, while they fail in a way that may pass."""
    for server in itertools.islice(itertools.cycle(servers), 600):
        try:
            return call(server)
        except Refused as refusal:
            require(refusal.status in PASSING, f"{server.log.stem} answers {refusal}")
            time.sleep(0.1)
    return call(servers[0])


class Site:
    """The writers, and their record of what was confirmed."""

    def __init__(self, nodes):
        self.nodes, self.seeds = nodes, itertools.count(1)
        self.vector_of, self.captures = {}, []
        # Those that the cloud has confirmed, whose delete was begun, and whose delete it confirmed.
        self.shared, self.doomed, self.deleted = [], set(), []

    def upsert(self, ids, nodes):
        values = vectors(len(ids), seed=next(self.seeds))
        persistently(nodes, lambda node: node.upsert("r", ids, values))
        self.vector_of.update(zip(ids, values, strict=True))
        self.shared.extend(ids)

    def office_round(self, number):
        nodes = self.nodes[number % 3 :] + self.nodes[: number % 3]
        self.upsert([f"office-{number}"], nodes)
        # Not its own upserts, of which a copy that got no answer may yet arrive.
        ids = [f"base-{number % BASE}", *[id_ for id_ in self.shared[-9:] if "/" in id_][:1]]
        self.doomed.update(ids)
        persistently(nodes, lambda node: node.delete("r", ids))
        self.deleted.extend(ids)

    def capture(self, tablet):
        """Adds four captures, and deletes one of them and an earlier one."""
        values = vectors(4, seed=next(self.seeds))
        ids = tablet.add(values)
        own = [id_ for id_ in self.captures if id_.startswith(f"{tablet.log.stem}/")]
        gone = [ids[0], *own[-1:]]
        self.vector_of.update(zip(ids, values, strict=True))
        self.captures.extend(ids)
        self.doomed.update(gone)
        tablet.call("POST", "/v1/delete", {"ids": gone})
        return ids, gone

    def sync(self, tablet, added=(), gone=()):
        shared, deleted = self.shared[-6:], self.deleted[-6:]
        persistently([tablet], lambda tablet: tablet.sync())
        self.shared.extend(added)
        self.deleted.extend(gone)
        self.check_search(tablet, [*shared, *added], [*deleted, *gone])

    def check_search(self, tablet, present, absent):
        for id_ in present:
            is_found = id_ in tablet.ids(self.vector_of[id_])
            require(is_found or id_ in self.doomed, f"{tablet.log.stem} doesn't find {id_}")
        for id_ in absent:
            is_found = id_ in tablet.ids(self.vector_of[id_])
            require(not is_found, f"{tablet.log.stem} finds the deleted {id_}")

    def check_at_rest(self, tablets):
        live = self.vector_of.keys() - self.doomed
        for tablet in tablets:
            self.sync(tablet)
            count = tablet.call("POST", "/v1/count", {})["count"]
            require(count == len(live), f"{tablet.log.stem} has {count} of {len(live)} records")
        captures = sorted((id_, self.vector_of[id_].tobytes()) for id_ in self.captures)
        for node in self.nodes:
            feed, count = sorted(node.feed("r")), node.call("GET", "/v1/regions/r")["count"]
            require(feed == captures, f"a feed of {len(feed)} is not the {len(captures)} captures")
            require(count == len(live), f"the region has {count} of {len(live)} records")


@contextlib.contextmanager
def load(site, tablets):
    """Runs all writers, and yields a function that waits until each has made more rounds."""
    writers = [lambda _, it=it: site.sync(it, *site.capture(it)) for it in tablets]
    writers.append(site.office_round)
    rounds, stop = [0] * len(writers), threading.Event()

    def run(place):
        while not stop.wait(0.1):
            writers[place](rounds[place])
            rounds[place] += 1

    def go_on():
        goals = [done + ROUNDS for done in rounds]
        while any(done < goal for done, goal in zip(rounds, goals, strict=True)):
            for writer in filter(lambda it: it.done(), running):
                writer.result()
            time.sleep(0.05)

    with ThreadPoolExecutor(len(writers)) as pool:
        running = [pool.submit(run, place) for place in range(len(writers))]
        try:
            yield go_on
        finally:
            stop.set()
    for writer in running:
        writer.result()


def start_afresh_on(program, servers, folders):
    for server in servers:
        server.kill()
    for folder in filter(os.path.exists, folders):
        shutil.rmtree(folder)
    for server in servers:
        server.args[0] = program
        server.start()


def upgrade(rig, site, tablets):
    with load(site, tablets) as go_on:
        go_on()
        for node, is_killed in zip(site.nodes, [False, True, False], strict=True):
            if not is_killed:
                node.process.terminate()
                node.process.wait()
            node.args[0] = binary()
            node.restart()
            go_on()
    site.check_at_rest(tablets)

    for tablet in tablets:
        added, gone = site.capture(tablet)
        tablet.args[0] = binary()
        tablet.restart()
        site.check_search(tablet, site.shared + added, site.deleted + gone)
        site.sync(tablet, added, gone)
        site.sync(tablet, *site.capture(tablet))
        site.check_at_rest(tablets)
    for tablet in tablets:
        site.check_search(tablet, site.shared, site.deleted)
    status, said = attempt(rig, "verify", "--store", rig.dir / "store")
    require(status == 0, last_line(said))


def main(rig, _):
    old = binary() if os.environ.get("CONTROL") else os.environ["CELLSYNC_0_4_0_BIN"]
    nodes = [rig.node() for _ in range(3)]
    start_afresh_on(old, nodes, [rig.dir / "store", *(it.log.with_suffix("") for it in nodes)])
    site, urls = Site(nodes), [node.url for node in nodes]
    nodes[0].call("PUT", "/v1/collection", {"dim": vectors(1).shape[1], "metric": "cosine"})
    nodes[0].call("PUT", "/v1/regions/r", {"captures": "share"})
    site.upsert([f"base-{at}" for at in range(BASE)], nodes)
    tablets = [rig.tablet(f"t{at}", ",".join(urls[at:] + urls[:at])) for at in range(3)]
    start_afresh_on(old, tablets, [it.log.with_suffix("") for it in tablets])
    site.check_at_rest(tablets)
    try:
        upgrade(rig, site, tablets)
    except (BrokenPromiseError, Refused) as wrong:
        print(repr(wrong))
        return 1
    print(f"{len(site.captures)} captures and {len(site.doomed)} deletes came through")
    return 0


staged(main)
