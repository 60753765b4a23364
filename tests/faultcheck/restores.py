"""Plays random histories of writes, backups and restores, and holds each key against the promises.

usage: restores.py FIRST_SEED [HISTORIES]    with tests/faults/lib on PYTHONPATH, and CELLSYNC_BIN
       restores.py SEED --shrink ID          the fewest steps with which that id still differs
       restores.py --steps 'add s/0; sync s; backup 0; ...'

Tablet s writes to a region that shares, and h to one that holds. Both read both. The model is in
`outcomes`. It allows whatever the promises leave open, so exit 1 is a broken promise. Exit 2 is a
history that stopped. LEAVE names steps to leave out, and DOCTOR=1 falsifies the model. UNUSUAL=1
also prints the allowed answers in which a tablet's unsent write has lost.

`restore` is with `--lost-store`, and `lose` with `--accept-loss`. `serve` starts a node on a
snapshot, which the next of those two restores where it is.
"""

from __future__ import annotations

import argparse
import http.client
import json
import os
import random
import shutil
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import reduce
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

from boots import close
from bucket import attempt, last_line, node_on
from rig import Refused, Rig, status_of

REGION_OF = {"s": "shares", "h": "holds"}
IDS = [f"{tablet}/{key}" for tablet in REGION_OF for key in range(45)]
TABLETS_STEPS = {"add": 3, "correct": 3, "remove": 2, "sync": 7, "reopen": 1}
OFFICES_STEPS = {"upsert": 2, "patch": 2, "delete": 2, "promote": 2}
STORES_STEPS = ("backup", "snapshot", "restore", "lose", "serve")

Step = tuple[str, ...]
Value = tuple[int, int]  # the numbers of the writes that gave the vector and the payload


class Write(NamedTuple):
    number: int
    id: str
    kind: str
    knew: frozenset[int]
    """The writes to its id that its writer knew of."""
    capture: int | None = None
    """The add that a promotion chose."""

    @property
    def is_tablets(self) -> bool:
        return self.kind in ("add", "remove")


class State(NamedTuple):
    record: Value | None = None
    held: int | None = None

    def after(self, write: Write) -> State:
        number = write.number
        if write.kind == "add" and write.id.startswith("h/"):
            return State(self.record, number)
        if write.kind in ("add", "upsert"):
            return State((number, number))
        if write.kind == "patch":
            return State(self.record and (self.record[0], number), self.held)
        if write.kind == "promote":
            return State((self.held, self.held)) if self.held == write.capture else self
        return State()

    @property
    def owners_payload(self) -> int | None:
        return self.held or (self.record and self.record[1])


def outcomes(writes: list[Write]) -> set[State]:
    """What one id may be: "a write beats every write that its writer knew of", and no more.

    The tablet's writes keep their order, and so do the back office's. This tries each way to merge
    the two in which no write comes before one that it knew of.
    """
    chains = [[w for w in writes if w.is_tablets == side] for side in (True, False)]
    reached = {((0, 0), State())}
    for _ in writes:
        earlier, reached = reached, set()
        for done, state in earlier:
            for side in (0, 1):
                if done[side] < len(chains[side]):
                    write = chains[side][done[side]]
                    if not any(w.number in write.knew for w in chains[1 - side][done[1 - side] :]):
                        reached.add(((done[0] + 1 - side, done[1] + side), state.after(write)))
    return {state for _, state in reached}


def unsent_wins(writes: list[Write]) -> State:
    """The one outcome of the protocol's usual rule, which no promise makes: the back office's write
    loses to each of the tablet's that it didn't know of.
    """
    state, waiting = State(), [w for w in writes if w.is_tablets]
    for write in (w for w in writes if not w.is_tablets):
        while any(w.number in write.knew for w in waiting):
            state = state.after(waiting.pop(0))
        state = state.after(write)
    return reduce(State.after, waiting, state)


def plan(seed: int) -> list[Step]:
    dice, left_out = random.Random(seed), os.environ.get("LEAVE", "").split(",")
    weights = TABLETS_STEPS | OFFICES_STEPS | dict.fromkeys(STORES_STEPS, 1 + seed % 2)
    weights = {name: weight for name, weight in weights.items() if name not in left_out}
    steps: list[Step] = []
    copies: list[tuple[str, str]] = []

    def write(name: str) -> Step:
        if name in ("sync", "reopen"):
            return name, dice.choice("sh")
        return name, *dice.sample(IDS, 25)

    while len(steps) < 50:
        (name,) = dice.choices(list(weights), list(weights.values()))
        usable = [n for kind, n in copies if name != "serve" or kind == "snapshot"]
        if name in ("backup", "snapshot"):
            copies.append((name, str(len(copies))))
            steps.append(copies[-1])
        elif name not in STORES_STEPS:
            steps.append(write(name))
        elif usable:
            copy = usable[-1] if dice.random() < 0.7 else dice.choice(usable)
            if name == "serve":
                steps.append((name, copy))
                meanwhile = [n for n in (*OFFICES_STEPS, "correct", "sync") if n in weights]
                steps += [write(n) for n in dice.choices(meanwhile, k=3)]
                name = dice.choice([n for n in ("restore", "lose") if n in weights])
            steps.append((name, copy))
    return steps


@dataclass
class Store:
    path: Path
    has: set[int] = field(default_factory=set)
    """The writes that take effect in it."""
    may_have: set[int] = field(default_factory=set)
    """Those of a sync that failed."""
    repeated: set[int] = field(default_factory=set)
    """The upserts and patches that it may have logged again behind a resend."""
    may_keep: set[int] = field(default_factory=set)
    """A lost store's `repeated`, which a whole restore carries over if it salvages that resend."""

    def copied_to(self, path: Path) -> Store:
        return Store(path, *map(set, (self.has, self.may_have, self.repeated, self.may_keep)))


class History:
    """The real processes, and what the promises say that each of them has."""

    def __init__(self, rig: Rig) -> None:
        self.rig, self.places = rig, 0
        self.writes: dict[int, Write] = {}
        self.confirmed: set[int] = set()
        self.known: dict[str, set[int]] = {name: set() for name in REGION_OF}
        self.store, self.copies = Store(self.place()), {}
        self.replaced: Store | None = None
        """The live store, while a snapshot serves in its place."""
        self.differences: dict[str, str] = {}
        self.counts: Counter[str] = Counter()
        self.not_latest: set[str] = set()
        self.unusual: dict[str, str] = {}
        self.seen: dict[str, dict[str, Value]] = {name: {} for name in REGION_OF}
        self.seen_deleted: set[tuple[str, int]] = set()
        self.is_closed = False
        self.trace: list[tuple[str | None, str]] = []
        self.node = node_on(rig, self.store.path)
        for region, mode in (("shares", "share"), ("holds", "hold")):
            self.node.change(region, upsert=[{"id": "first", **self.content(0)}])
            self.node.call("PUT", f"/v1/regions/{region}", {"captures": mode})
        self.tablets = {}
        for name, region in REGION_OF.items():
            (other,) = set(REGION_OF.values()) - {region}
            token = rig.cli("enroll", name, "--region", region, "--region", other)
            self.tablets[name] = rig.tablet_on(name, self.node.url, token, ["--manual-sync"])
            self.tablets[name].sync(60)

    def place(self) -> Path:
        self.places += 1
        return self.rig.dir / f"place{self.places}"

    @staticmethod
    def content(number: int) -> dict:
        dice = random.Random(number)
        return {"vector": [number, *(dice.gauss(0, 300) for _ in range(15))], "payload": number}

    def note(self, id_: str, kind: str, capture: int | None = None) -> int:
        number = len(self.writes) + 1
        is_tablets = kind in ("add", "remove")
        # The back office knows all that any store has confirmed to anyone.
        known = self.known[id_[0]] if is_tablets else self.confirmed
        knew = frozenset(n for n in known if self.writes[n].id == id_)
        self.writes[number] = Write(number, id_, kind, knew, capture)
        for into in [known] if is_tablets else [known, self.store.has]:
            into.add(number)
        self.trace.append((id_, f"{kind}#{number}"))
        return number

    def by_region(self, ids: tuple[str, ...]) -> list[tuple[str, list[str]]]:
        parts = [(region, [i for i in ids if i[0] == name]) for name, region in REGION_OF.items()]
        return [part for part in parts if part[1]]

    # The steps

    def add(self, *ids: str) -> None:
        for id_ in ids:
            body = {"records": [{"key": id_[2:], **self.content(len(self.writes) + 1)}]}
            try:
                self.tablets[id_[0]].call("POST", "/v1/add", body)
                self.note(id_, "add")
            except Refused as refusal:
                if refusal.status != 409:
                    raise

    def remove(self, *ids: str) -> None:
        for _, own in self.by_region(ids):
            self.tablets[own[0][0]].call("POST", "/v1/delete", {"ids": own})
            for id_ in own:
                self.note(id_, "remove")

    def correct(self, *ids: str) -> None:
        self.remove(*ids)
        self.add(*ids)

    def reopen(self, name: str) -> None:
        self.tablets[name].restart()

    def sync(self, name: str) -> None:
        own = {n for n, w in self.writes.items() if w.is_tablets and w.id[0] == name}
        if not self.replaced:
            self.tablets[name].sync(60)
        elif status_of(lambda: self.tablets[name].sync(3)) != 200:
            self.trace.append((None, "(closed)"))
            self.is_closed = True
            self.store.may_have |= own  # It may have closed only after some uploads.
            return
        resent = {self.writes[n].id for n in (own & self.confirmed) - self.store.has}
        of_resent = (self.writes[n] for n in self.store.has if self.writes[n].id in resent)
        self.store.repeated |= {w.number for w in of_resent if w.kind in ("upsert", "patch")}
        self.store.has |= own
        self.confirmed |= own
        self.known[name] |= self.store.has
        self.check(name)

    def change(self, kind: str, ids: tuple[str, ...]) -> None:
        for region, own in self.by_region(ids):
            if kind == "patch":
                records = self.records()
                own = [id_ for id_ in own if id_ in records]
            items = [{"id": id_, **self.content(self.note(id_, kind))} for id_ in own]
            if kind == "patch":
                items = [{"id": item["id"], "payload": item["payload"]} for item in items]
            if own:
                self.node.change(region, **{kind: own if kind == "delete" else items})

    def promote(self, *ids: str) -> None:
        captures, cursor = self.feed("holds")
        last = dict(captures)
        if chosen := [id_ for id_ in ids if id_ in last]:
            body = {"ids": chosen, "cursor": cursor}
            promoted = self.node.call("POST", "/v1/regions/holds/promote", body)["promoted"]
            for id_ in chosen:
                may = {state.held == last[id_] for state in self.states_of(id_)}
                self.hold(id_, "promoted", id_ in promoted, may)
                if id_ in promoted:
                    self.note(id_, "promote", last[id_])

    def backup(self, name: str) -> None:
        self.copies[name] = self.store.copied_to(self.place())
        self.rig.cli("backup", "--store", self.store.path, self.copies[name].path)

    def snapshot(self, name: str) -> None:
        self.copies[name] = self.store.copied_to(self.place())
        close(self.node)
        shutil.copytree(self.store.path, self.copies[name].path)
        self.node.start()

    def copy_of(self, name: str) -> Store:
        copy = self.copies[name].copied_to(self.place())
        shutil.copytree(self.copies[name].path, copy.path)
        return copy

    def start_on(self, store: Store) -> None:
        self.store, self.is_closed = store, False
        self.node.args[3], self.node.args[5] = str(store.path), str(self.place())
        self.node.start()

    def serve(self, name: str) -> None:
        close(self.node)
        self.replaced = self.store
        self.start_on(self.copy_of(name))

    def restore(self, name: str, is_lost: bool = False) -> None:
        close(self.node)
        old, new = (
            (self.replaced, self.store) if self.replaced else (self.store, self.copy_of(name))
        )
        flags = ["--accept-loss"] if is_lost else ["--lost-store", old.path]
        self.counts[f"restores with {flags[0]}{' of a served snapshot' * bool(self.replaced)}"] += 1
        status, said = attempt(self.rig, "restore", "--store", new.path, *flags)
        if status:
            raise RuntimeError(f"restore: {last_line(said)}")
        if not is_lost:  # All is carried over but upserts, patches and promotions.
            kept = ("add", "remove") if os.environ.get("DOCTOR") else ("add", "remove", "delete")
            new.has |= {n for n in old.has if self.writes[n].kind in kept}
            new.may_have |= old.may_have
            new.may_keep |= (old.repeated | old.may_keep) - new.has
        else:
            self.seen_deleted.clear()
            self.seen = {name: {} for name in REGION_OF}
        self.replaced = None
        self.start_on(new)
        self.check()

    def play(self, steps: list[Step]) -> None:
        for name, *args in [*steps, ("sync", "s"), ("sync", "h"), ("sync", "s")]:
            if name in ("sync", "reopen", *STORES_STEPS):
                self.trace.append((None, f"{name} {args[0]}"))
            if self.is_closed and name in (*OFFICES_STEPS, "sync"):
                continue
            if name in ("upsert", "patch", "delete"):
                self.change(name, tuple(args))
            elif name == "lose":
                self.restore(*args, is_lost=True)
            else:
                getattr(self, name)(*args)

    # The checks

    def records(self) -> dict[str, Value]:
        rows = []
        for region in REGION_OF.values():
            export = http.client.HTTPConnection("127.0.0.1", self.node.port, timeout=120)
            key = {"Authorization": f"Bearer {self.node.key}"}
            export.request("GET", f"/v1/regions/{region}/export", headers=key)
            if (reply := export.getresponse()).status != 200:
                raise Refused(reply.status, reply.read().decode())
            rows += map(json.loads, reply.read().splitlines())
        return {row["id"]: (round(row["vector"][0]), row["payload"]) for row in rows}

    def feed(self, region: str) -> tuple[list[tuple[str, int]], str]:
        captures, query = [], "limit=10000"
        while (page := self.node.call("GET", f"/v1/regions/{region}/captures?{query}"))["captures"]:
            captures += [(capture["id"], capture["payload"]) for capture in page["captures"]]
            query = f"limit=10000&after={quote(page['next'])}"
        return captures, page["next"]

    def writes_to(self, id_: str) -> list[Write]:
        return [w for w in self.writes.values() if w.id == id_ and w.number in self.store.has]

    def states_of(self, id_: str) -> set[State]:
        choices = [self.writes_to(id_)]
        for write in (self.writes[n] for n in self.store.may_keep if self.writes[n].id == id_):
            choices += [sorted([*writes, write]) for writes in choices]
        return set().union(*map(outcomes, choices))

    def hold(self, id_: str, what: str, got: object, allowed: set) -> None:
        """Keeps only an id's first difference, as later ones may follow from it."""
        if self.is_in_doubt(id_):
            self.counts["answers not judged, after a failed sync"] += 1
            return
        self.counts["answers"] += 1
        self.counts["answers that the promises leave open"] += len(allowed) > 1
        if got not in allowed and id_ not in self.differences:
            right = " or ".join(map(str, allowed))
            self.differences[id_] = f"{what}: {got}, not {right} | {self.story(id_)}"

    def is_in_doubt(self, id_: str) -> bool:
        return any(self.writes[n].id == id_ for n in self.store.may_have - self.store.has)

    def story(self, id_: str | None = None) -> str:
        return "; ".join(text for of, text in self.trace if of in (None, id_))

    def check_deletes_stay(self, name: str, records: dict[str, Value]) -> None:
        """Promise 3, which also binds where two writers didn't know of each other."""
        for id_, (number, _) in self.seen[name].items():
            # A promoted capture also goes with its promotion, and may be promoted again.
            is_promoted = id_ in IDS and id_[0] == "h" and self.writes[number].is_tablets
            if id_ not in records and number in self.store.has and not is_promoted:
                self.seen_deleted.add((name, number))
        for id_, (number, _) in records.items():
            self.hold(id_, "deleted and back", (name, number) in self.seen_deleted, {False})
        self.seen[name] = records

    def check(self, synced: str | None = None) -> None:
        records = self.records()
        fed = Counter(capture for region in REGION_OF.values() for capture in self.feed(region)[0])
        if synced:
            listed = self.tablets[synced].call("POST", "/v1/list", {"limit": 10000})["records"]
            shown = {row["id"]: row["payload"] for row in listed}
        for id_ in IDS:
            writes, record = self.writes_to(id_), records.get(id_)
            states = self.states_of(id_)
            self.hold(id_, "record", record, {state.record for state in states})
            if record != reduce(State.after, writes, State()).record:
                self.not_latest.add(id_)
            if record != (usual := unsent_wins(writes).record) and not self.is_in_doubt(id_):
                self.unusual.setdefault(id_, f"{record}, not {usual} | {self.story(id_)}")
            adds = tuple(w.number for w in writes if w.kind == "add")
            self.hold(id_, "feed", tuple(sorted(n for i, n in fed.elements() if i == id_)), {adds})
            if synced == id_[0]:
                may = {state.owners_payload for state in states if state.record == record}
                self.hold(id_, "own tablet", shown.get(id_), may)
            elif synced:
                self.hold(id_, "other tablet", shown.get(id_), {record and record[1]})
        if synced and not self.replaced:
            self.check_deletes_stay(synced, records)


def run(steps: list[Step]) -> tuple[dict[str, str], Counter[str]]:
    with Rig() as rig:
        history = History(rig)
        try:
            history.play(steps)
        except (Refused, RuntimeError) as failure:
            history.differences["stopped"] = f"{failure} | {history.story()}"
        history.counts["keys"] = len({write.id for write in history.writes.values()})
        history.counts["keys that differ"] = len(history.differences.keys() - {"stopped"})
        history.counts["keys where the latest write didn't win"] = len(history.not_latest)
        unusual = {i: it for i, it in history.unusual.items() if i not in history.differences}
        history.counts["keys where an unsent write didn't win"] = len(unusual)
        if os.environ.get("UNUSUAL"):
            history.differences |= {id_: f"unusual: {it}" for id_, it in unusual.items()}
        return history.differences, history.counts


def is_playable(steps: list[Step]) -> bool:
    copies, serves = set(), False
    for name, arg, *_ in steps:
        if name in ("backup", "snapshot"):
            copies.add(arg)
        elif name in STORES_STEPS and arg not in copies:
            return False
        if serves and name in ("backup", "snapshot", "serve"):
            return False
        serves = name == "serve" or (serves and name not in STORES_STEPS)
    return not serves


def shrink(steps: list[Step], id_: str) -> list[Step]:
    steps = [(s[0], id_) if id_ in s else s for s in steps if id_ in s or "/" not in s[1]]
    for size in (8, 4, 2, 1, 1):
        for at in reversed(range(0, len(steps), size)):
            fewer = steps[:at] + steps[at + size :]
            if fewer != steps and is_playable(fewer) and id_ in run(fewer)[0]:
                steps = fewer
    return steps


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int, nargs="?", default=0)
    parser.add_argument("histories", type=int, nargs="?", default=1)
    parser.add_argument("--shrink", metavar="ID")
    parser.add_argument("--steps")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    plans = {seed: plan(seed) for seed in range(args.seed, args.seed + args.histories)}
    if args.steps:
        plans = {args.seed: [tuple(step.split()) for step in args.steps.split(";")]}
    if args.shrink:
        plans = {args.seed: shrink(plans[args.seed], args.shrink)}
        print("; ".join(map(" ".join, plans[args.seed])))
    total: Counter[str] = Counter()
    with ProcessPoolExecutor(args.jobs) as pool:
        for seed, (differences, counts) in zip(plans, pool.map(run, plans.values()), strict=True):
            total += counts + Counter(histories=1, stopped="stopped" in differences)
            for id_, difference in differences.items():
                print(seed, id_, difference, flush=True)
    for name, count in sorted(total.items()):
        print(f"{count:8} {name}")
    return 1 if total["keys that differ"] else 2 * bool(total["stopped"])


if __name__ == "__main__":
    sys.exit(main())
