"""Works out from a history which writes each answer must hold, may hold, and must not.

Each write joined its region's log at a version in [lo, hi]. A rollback or a restore begins an
*era*, in which
some of the back office's earlier writes no longer count. So for each era a write has a span of
versions in
which it may be a record, and one in which it must be.
"""

import gc
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from functools import cache
from itertools import accumulate
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import orjson
from common import CLASSES, FIELDS, FILTERS, JUMP, NOTES, SPAN, TEXTS, base_record, payload, seal

INF = float("inf")
TIMES = ["lo", "t0", "t1", "del0", "del1", "lost", "leave", "omay"]


def read(folder):
    gc.disable()  # it would only slow the making of so many small objects
    lines = (
        line
        for file in Path(folder).glob("*.jsonl")
        for line in file.read_bytes().split(b"\n")[:-1]
    )
    return sorted(map(orjson.loads, lines), key=lambda call: call["t0"])


def values(fields, path):
    """What a field or a path holds, with a list's items one by one."""
    for name in path.split("."):
        if name not in fields:
            return []
        fields = fields[name]
    return fields if isinstance(fields, list) else [fields]


def passes(rule, fields):
    """The filter language, from docs/filters.md."""

    def test(form, value):
        if not isinstance(form, dict):
            return any(
                type(value) is type(one) and value == one
                for one in (form if isinstance(form, list) else [form])
            )
        if "prefix" in form:
            return isinstance(value, str) and value.startswith(form["prefix"])
        if "match" in form:
            return set(form["match"].split()) <= NOTES[value]
        if "near" in form:
            a, b, c, d = map(
                math.radians, (value["lat"], value["lon"], form["near"]["lat"], form["near"]["lon"])
            )
            half = (
                math.sin((a - c) / 2) ** 2 + math.cos(a) * math.cos(c) * math.sin((b - d) / 2) ** 2
            )
            return 2 * 6371.0088 * math.asin(math.sqrt(half)) <= form["km"]
        return all(
            isinstance(value, str) == isinstance(limit, str)
            and {
                "gt": value > limit,
                "gte": value >= limit,
                "lt": value < limit,
                "lte": value <= limit,
            }[op]
            for op, limit in form.items()
        )

    def field(name, form):
        if name in ("$or", "$and"):
            return (any if name == "$or" else all)(passes(part, fields) for part in form)
        if name == "$not":
            return not passes(form, fields)
        return any(test(form, value) for value in values(fields, name))

    return all(field(name, form) for name, form in rule.items())


MATCHES = {
    n: np.array([passes(rule, fields) for fields in FIELDS]) for n, rule in enumerate(FILTERS)
} | {None: np.ones(CLASSES, bool)}
MATCHES |= {
    text: np.array(
        [not (NOTES[f["note"]] | set(f["tags"])).isdisjoint(text.split()) for f in FIELDS]
    )
    for text in TEXTS
}


class Steps:
    """Values seen at times: the highest before a time, and the lowest after it."""

    def __init__(self, pairs=()):
        pairs = sorted(pairs)
        self.times, values = [t for t, _ in pairs], [v for _, v in pairs]
        self.highest, self.lowest = (
            [-1, *accumulate(values, max)],
            [*[*accumulate(values[::-1], min)][::-1], INF],
        )

    def before(self, time):
        return self.highest[bisect_left(self.times, time)]

    def after(self, time):
        return self.lowest[bisect_right(self.times, time)]


class Write:
    """A put, a delete, a patch, or the promotion of a `capture`. Without an `owner` it is the
    back office's."""

    kind, uid, vector, crc, group, owner, capture, whole = (
        "put",
        -1,
        -1,
        None,
        None,
        None,
        None,
        None,
    )
    held, sure, roamed = False, True, False
    del0 = del1 = lost = leave = omay = told = INF  # see Model.order and Model.tablets_writes
    told_again = hi_again = (
        INF  # the same after a restore, which has a tablet send its writes again
    )

    def __init__(self, **fields):
        self.__dict__.update(fields)


def named(call):
    """The versions that an answer names."""
    if call.get("st") != 200:
        return {}
    return call.get("versions") or ({call["region"]: call["version"]} if "version" in call else {})


class Model:
    def __init__(self, history):
        self.history, self.of, self.events = history, defaultdict(list), defaultdict(list)
        for call in history:
            self.of[call["op"]].append(call)
        for event in self.of["event"]:
            self.events[event["who"], event["what"]].append(event)
        self.regions, self.nodes = self.of["config"][0]["regions"], self.of["config"][0]["nodes"]
        self.tablets = {call["who"]: call["settings"] for call in self.of["tablet"]}
        self.number = {name: n for n, name in enumerate(self.tablets)}
        self.restored = self.of["restore"][0]["t0"] if self.of["restore"] else INF
        self.backup = self.of["backup"][0] if self.of["backup"] else None
        self.writes, self.by_id, self.refused, self.adds = {}, defaultdict(list), set(), []
        self.seal, self.still = cache(self.seal), cache(self.still)
        for step in (
            self.read_versions,
            self.read_eras,
            self.office_writes,
            self.tablets_writes,
            self.promotions,
            self.tabulate,
        ):
            step()

    def good(self, op):
        return [call for call in self.of[op] if call["st"] == 200]

    def times(self, who, *whats):
        return sorted(event["t0"] for what in whats for event in self.events.get((who, what), ()))

    def calls(self, *ops):
        """Each call's first try that may have taken effect, or None; its first try; and its
        first success."""
        tries = defaultdict(list)
        for call in (call for op in ops for call in self.of[op]):
            tries[call["call"]].append(call)
        for attempts in tries.values():
            live = [
                a
                for a in attempts
                if not 400 <= a["st"] < 500 and "ConnectionRefused" not in a.get("error", "")
            ]
            yield (
                (live or [None])[0],
                attempts[0],
                min((a for a in attempts if a["st"] == 200), key=lambda a: a["t1"], default=None),
            )

    # Versions.

    def life(self, call):
        """A tablet begins a new life when its disk is swapped."""
        return call["who"], bisect_left(self.swaps.get(call["who"], ()), call["t1"])

    def read_versions(self):
        self.swaps = {name: self.times(name, "old_disk", "empty_disk") for name in self.tablets}
        self.unindexed = {
            name: self.times(name, "old_disk", "empty_disk", "unindex") for name in self.tablets
        }
        shown, heads, confirmed, own, synced = (defaultdict(list) for _ in range(5))
        for call in self.history:
            for region, version in named(call).items():
                shown[region].append((call["t1"], version))
                own[self.life(call), region].append((call["t1"], version))
                if call["op"] == "head":
                    heads[region].append((call["t0"], version))
                if call["who"] == "cloud":
                    confirmed[region].append((call["t1"], version))
            if call["op"] == "sync" and call["st"] == 200:
                synced[call["who"]].append((call["t0"], call["t1"]))
        self.shown, self.heads, self.confirmed = (
            {r: Steps(d[r]) for r in self.regions} for d in (shown, heads, confirmed)
        )
        self.acked = defaultdict(Steps, {key: Steps(pairs) for key, pairs in own.items()})
        self.synced = defaultdict(Steps, {key: Steps(pairs) for key, pairs in synced.items()})

    def read_eras(self):
        """Each era has the spans (a, b] of versions whose back-office writes count in it."""
        self.eras, self.starts = {}, {}
        for region in self.regions:
            eras = [SimpleNamespace(start=0, spans=[(-1, INF)])]
            turns = {
                done["version"]: done["target"]
                for _, _, done in self.calls("rollback")
                if done and done["region"] == region
            }
            for version, target in sorted(
                (turns | ({JUMP: None} if self.restored < INF else {})).items()
            ):
                spans = eras[-1].spans
                if target is not None:
                    base = [era for era in eras if era.start <= target][-1]
                    spans = [(a, min(b, target)) for a, b in base.spans if a < target] + [
                        (version, INF)
                    ]
                eras.append(SimpleNamespace(start=version, spans=spans))
            self.eras[region], self.starts[region] = eras, [era.start for era in eras]

    def era(self, region, version):
        return max(0, bisect_right(self.starts[region], version) - 1)

    def bounds(self, w, era):
        """A write's lo and hi in an era. Its hi is infinite if it may not count, and its lo too
        if it doesn't."""
        lo, hi, is_restored = w.lo, w.hi if w.sure else INF, era.start >= JUMP
        if w.owner:
            return lo, w.hi_again if is_restored else hi
        if all(w.hi <= a or lo > b for a, b in era.spans):
            return INF, INF
        if is_restored and w.kind != "delete" and w.t0 < self.restored:
            if lo > self.backup["high"][w.region]:
                return INF, INF
            hi = hi if hi <= self.backup["low"][w.region] else INF
        return lo, hi if any(a < lo and w.hi <= b for a, b in era.spans) else INF

    # Writes.

    def note(self, write):
        self.by_id[write.region, write.id].append(write)
        if write.uid >= 0 and write.kind != "promotion":
            self.writes[write.uid] = write
        return write

    def office_writes(self):
        self.patches = []
        denied = {
            call["call"] for call in self.of["change"] if call["st"] in (404, 409)
        }  # a refusal speaks for every try of its key
        for live, first, done in self.calls("change", "import"):
            if not live or ((first.get("bad") or first["call"] in denied) and not done):
                self.refused.update(row[1] for row in first["records"] + first.get("patches", []))
                continue
            lo, hi = (
                (done["version"],) * 2
                if done
                else (self.shown[live["region"]].before(live["t0"]) + 1, INF)
            )
            t1 = done["t1"] if done else INF
            shared = {
                "region": live["region"],
                "lo": lo,
                "hi": hi,
                "t0": live["t0"],
                "t1": t1,
                "confirmed": t1,
            }
            for name, uid, group, crc in live["records"]:
                self.note(
                    Write(
                        uid=uid,
                        vector=uid,
                        id=name,
                        group=group,
                        crc=crc,
                        whole=None if done else live["call"],
                        **shared,
                    )
                )
            for name in live.get("deletes", ()):
                self.note(Write(kind="delete", id=name, **shared))
            for name, uid, group in live.get("patches", ()):
                self.patches.append(
                    self.note(Write(kind="patch", uid=uid, id=name, group=group, **shared))
                )
        self.refused.update(row[1] for call in self.of["readd"] for row in call["records"])
        for patch in sorted(self.patches, key=lambda w: w.lo):
            met = self.state(patch.region, patch.id, patch.lo - 1)
            if met is None:  # its record was deleted while it was under way
                self.by_id[patch.region, patch.id].remove(patch)
                self.refused.add(self.writes.pop(patch.uid).uid)
            elif met == "unknown":
                patch.sure = False
            else:
                patch.vector, patch.crc = met.vector, met.crc

    def state(self, region, id_, version):
        """The record at a version, of an id that only the back office writes."""
        era, last = self.eras[region][self.era(region, version)], None
        for w in self.by_id[region, id_]:
            if w.lo <= version + (w.hi > w.lo):
                lo, hi = self.bounds(w, era)
                if lo < hi:
                    return "unknown"
                last = w if lo < INF and (not last or lo > last.lo) else last
        return last if last and last.kind != "delete" else None

    def tablets_writes(self):
        """`told` is when a tablet was seen to know that a write was confirmed, `lost` when its
        disk was swapped for
        one without it, and `leave` when it may have left the tablet with its region or in a
        wipe."""
        fed, drained, seen_at = {}, defaultdict(list), {}
        for page in self.good("feed"):
            for uid, _, _ in page["items"]:
                fed.setdefault(uid, [page["region"], INF, INF])
                at = 1 + (page["t0"] > self.restored)
                fed[uid][at] = min(fed[uid][at], page["t1"])
        for call in self.good("sync") + self.good("status"):
            if call["op"] == "sync" or not call["pending"]:
                drained[call["who"]].append((call["t0"], call["t1"]))
        for call in self.good(
            "search"
        ):  # what one answer showed at a version is in that version for all
            for uid in call["hits"] if "group" in call and ".c" not in call["group"] else ():
                if (
                    uid in fed
                    and (version := call["versions"].get(fed[uid][0]))
                    and not call["group"].startswith(call["who"] + ".")
                ):
                    seen_at[uid, version > JUMP] = min(
                        seen_at.get((uid, version > JUMP), INF), version
                    )
        drained, homes = (
            defaultdict(Steps, {name: Steps(pairs) for name, pairs in drained.items()}),
            defaultdict(set),
        )
        wipes = [(first, done) for _, first, done in self.calls("revoke") if first["wipe"]]
        moves = sorted(
            ((first, done) for _, first, done in self.calls("reassign")),
            key=lambda move: move[0]["t0"],
        )

        @cache
        def absences(name, region):
            """From each order to leave a region until the tablet had surely come back."""
            own = [(first, done) for first, done in moves if first["tablet"] == name]
            spans = [
                (
                    first["t0"],
                    next(
                        (
                            self.synced[name].after(d["t1"])
                            for f, d in own[n:]
                            if d and f["to"] == region
                        ),
                        INF,
                    ),
                )
                for n, (first, _) in enumerate(own)
                if first["to"] != region
            ]
            return spans + [
                (
                    -INF,
                    next(
                        (
                            self.synced[name].after(d["t1"])
                            for f, d in own
                            if d and f["to"] == region
                        ),
                        INF,
                    ),
                )
            ] * (region not in self.tablets[name]["regions"])

        for call, _, done in sorted(
            (c for c in self.calls("add", "delete") if c[0]), key=lambda c: c[0]["t0"]
        ):
            name, t0, t1 = call["who"], call["t0"], done["t1"] if done else INF
            snapshots = self.times(name, "snapshot")
            losses = [(max(s for s in snapshots if s < t), t) for t in self.times(name, "old_disk")]
            losses += [(-INF, t) for t in self.times(name, "empty_disk")]
            lost = min(
                (t for back, t in losses if back < (t1 if done else call["t1"]) and t0 < t),
                default=INF,
            )
            wiped = min(
                (
                    first["t0"]
                    for first, _ in wipes
                    if first["tablet"] == name and t0 < first["offline_since"] + 0.5
                ),
                default=INF,
            )
            told = drained[name].after(t1)
            told = told if told < lost else INF
            # A tablet that had a write before the restore has sent it again by the end of its
            # next sync, if it still has it.
            keeps = lost == INF and not (self.backup and self.backup["t0"] < wiped < INF)
            again = (
                told
                if t0 > self.restored
                else self.synced[name].after(max(t1, self.restored))
                if keeps
                else INF
            )
            shared = {"owner": name, "t0": t0, "t1": t1, "lost": lost, "told": told}

            def place(region, confirmed, confirmed_again):
                hi = self.heads[region].after(confirmed)
                in_backup = self.backup and confirmed < self.backup["t0"]
                return {
                    "region": region,
                    "confirmed": confirmed,
                    "lo": self.shown[region].before(t0) + 1,
                    "hi": hi,
                    "in_backup": in_backup,
                    "hi_again": hi if in_backup else self.heads[region].after(confirmed_again),
                }

            batch, places = [], {}
            for key, uid, group, crc in call.get("records", ()):
                region, seen, seen_again = fed.get(
                    uid, (self.tablets[name]["regions"][0], INF, INF)
                )
                where = region, min(told, seen, seen_again), min(again, seen_again)
                w = Write(
                    uid=uid,
                    vector=uid,
                    id=f"{name}/{key}",
                    group=group,
                    crc=crc,
                    told_again=again,
                    keeps=keeps,
                    leave=wiped,
                    held=self.regions[region]["captures"] == "hold",
                    **shared,
                    **(places.get(where) or places.setdefault(where, place(*where))),
                )
                if "roams" in self.tablets[name]:
                    w.leave = (
                        min((a for a, b in absences(name, region) if t0 < b), default=INF)
                        if uid in fed
                        else -INF
                    )
                    w.roamed = w.leave < INF
                if not w.held:
                    w.hi, w.hi_again = (
                        min(w.hi, seen_at.get((uid, False), INF)),
                        min(w.hi_again, seen_at.get((uid, True), INF)),
                    )
                batch.append(self.note(w))
                homes[w.id].add(region)
            self.adds += [batch] if batch else []
            for id_ in call.get("ids", ()):
                for region in homes[id_]:
                    self.note(Write(kind="delete", id=id_, **shared, **place(region, told, told)))

    def live_captures(self, call, id_):
        """The held captures of an id that a promotion may have found live."""
        writes = self.by_id.get((call["region"], id_), ())
        deleted = [
            (d.t0, d.lost)
            for d in writes
            if d.owner
            and d.kind == "delete"
            and (d.hi < call["version"] or d.confirmed < call["t0"])
        ]
        return [
            c
            for c in writes
            if c.held and c.t0 < call["t1"] and not any(c.t0 < t0 < c.lost for t0, _ in deleted)
        ]

    def promotions(self):
        self.promotes = [
            done | {"t0": live["t0"]} for live, _, done in self.calls("promote") if done
        ]
        for call in self.promotes:
            for id_ in call["promoted"]:
                for c in (captures := self.live_captures(call, id_)):
                    self.note(
                        Write(
                            kind="promotion",
                            capture=c,
                            uid=c.uid,
                            vector=c.uid,
                            id=id_,
                            group=c.group,
                            region=c.region,
                            t0=call["t0"],
                            t1=call["t1"],
                            confirmed=call["t1"],
                            lo=call["version"],
                            hi=call["version"],
                            sure=len(captures) == 1,
                        )
                    )

    @staticmethod
    def order(writes, lo_e, hi_e, restored):
        """For the writes of one id, in each era: from when each may have been ended, surely was,
        and may have been by another writer.

        It also notes when the tablet began (`del0`) and finished (`del1`) a later write, and the
        first version at which
        anyone else may have ended it (`omay`).
        """
        lo, hi, t0, t1, confirmed, lost = np.array(
            [(w.lo, w.hi, w.t0, w.t1, w.confirmed, w.lost) for w in writes], float
        ).T
        local, delete, held, promotion = np.array(
            [(bool(w.owner), w.kind == "delete", w.held, bool(w.capture)) for w in writes]
        ).T
        sources = [
            w.capture or w for w in writes
        ]  # a promotion stands in its capture's place among the tablet's writes
        made, made_lost, mine = np.array([(w.t0, w.lost, bool(w.owner)) for w in sources], float).T[
            :, :, None
        ]
        same = (mine > 0) & local
        later, earlier = same & (t0 > made) & (t0 < made_lost), same & (t0 <= made) & (lost > made)
        took = promotion & (made == made.T) & ~promotion[:, None]
        # A held capture makes no version, so it lies after version hi at the latest.
        after = ((lo > hi[:, None]) | (t0 > confirmed[:, None]) | later | took) & ~earlier & ~held
        rival = ~((hi + held < lo[:, None]) | (confirmed < t0[:, None]) | earlier) | after
        np.fill_diagonal(rival, False)

        def first(mask, values):
            return np.where(mask, values[..., None, :], INF).min(axis=-1)

        del0, del1 = first(same & (t0 > made), t0), first(later & delete & (lost >= made_lost), t1)
        for w, *columns in zip(
            writes, del0, del1, first(rival & ~(same & (t0 > made)), lo), strict=False
        ):
            w.del0, w.del1, w.omay = columns
        # A rollback holds a capture again if it undoes the write that ended it, so `omay` is
        # also given for each era.
        return first(rival, lo_e), first(after, hi_e), first(rival & ~(same & (t0 > made)), lo_e)

    def tabulate(self):
        """One table for each region, with a row for each write that puts a record."""
        rows, known = {region: [] for region in self.regions}, {}
        for (region, _), writes in self.by_id.items():
            eras = self.eras[region]
            spans = []
            for w in writes:  # the writes of one call share their bounds
                key = region, w.t0, w.lo, w.hi, w.hi_again, w.sure, w.kind == "delete"
                spans.append(
                    known.get(key) or known.setdefault(key, [self.bounds(w, era) for era in eras])
                )
            ends = [None] * len(writes)
            if len(writes) > 1:
                lo_e, hi_e = np.array(spans, float).T
                ends = np.array(
                    self.order(writes, lo_e, hi_e, np.array([era.start >= JUMP for era in eras]))
                ).T
            rows[region] += [
                row for row in zip(writes, spans, ends, strict=False) if row[0].kind != "delete"
            ]
        self.tables, self.groups = {}, defaultdict(dict)
        for region, found in rows.items():
            writes, shape = [w for w, _, _ in found], (len(found), len(self.eras[region]))
            t = self.tables[region] = SimpleNamespace(
                writes=writes, rows=defaultdict(list), all=np.arange(len(found))
            )
            t.may0, t.must0 = (
                np.array([spans for _, spans, _ in found], float)
                .reshape(*shape, 2)
                .transpose(2, 0, 1)
            )
            ends = np.full((*shape, 3), INF)
            for n, (w, _, end) in enumerate(found):
                t.rows[w.uid].append(n)
                self.groups[w.group].setdefault(region, []).append(n)
                if end is not None:
                    ends[n] = end
            t.must1, t.may1, t.omay_e = ends.transpose(2, 0, 1)
            columns = np.array(
                [[getattr(w, name) for name in TIMES] for w in writes], float
            ).reshape(-1, len(TIMES))
            vars(t).update(zip(TIMES, columns.T, strict=False))
            t.lost = np.array([(w.capture or w).lost for w in writes], float)
            t.uid, t.vector = (
                np.array([getattr(w, name) for w in writes], np.int64) for name in ("uid", "vector")
            )
            t.owner = np.array([self.number.get((w.capture or w).owner, -1) for w in writes], int)
            t.held, t.added = (
                np.array([w.held for w in writes], bool),
                np.array([bool(w.owner) for w in writes], bool),
            )
            t.may0[t.held] = t.must0[t.held] = INF
        self.groups = {
            group: {region: np.array(found) for region, found in by.items()}
            for group, by in self.groups.items()
        }

    # Records of the first imports that nobody writes again have no rows.

    def still(self, region):
        first = list(self.regions).index(region) * SPAN
        return range(
            first + self.regions[region]["churned"], first + self.regions[region]["records"]
        )

    def region_of(self, uid):
        if uid in self.writes:
            return self.writes[uid].region
        return next((region for region in self.regions if uid in self.still(region)), None)

    def seal(self, uid):
        if w := self.writes.get(uid):
            return seal(w.id, payload(uid, w.group))
        if region := self.region_of(uid):
            return seal(
                base_record(region, self.regions[region], uid % SPAN)[0], payload(uid, "base")
            )
        return None

    # Answers.

    def span(self, call, region):
        """The versions that an answer may be of, and whether it has to cover one of them. None
        if it has none."""
        if call.get("region") not in (None, region):
            return None
        if (version := named(call).get(region)) is not None:
            return version, version, True
        high = self.heads[region].after(call["t1"])
        if call["who"] == "cloud":
            return self.shown[region].before(call["t0"]), high, True
        if region in call.get("before", ()) and region in call["after"]:
            return call["before"][region], call["after"][region], True
        tablet = self.tablets[call["who"]]
        if region in tablet["regions"] + tablet.get("roams", []):
            return max(0, self.acked[self.life(call), region].before(call["t0"])), high, False
        return None

    def expect(self, region, rows, call, span=None):
        """For some rows of a region's table: which an answer must hold, may hold, and has seen
        the end of; and which are its own."""
        t, who, t0, t1 = self.tables[region], call["who"], call["t0"], call["t1"]
        if not (span := span or self.span(call, region)):
            return (np.zeros(len(rows), bool),) * 4
        low, high, covers = span
        starts, first = self.starts[region] + [INF], self.era(region, low)
        may, must = np.zeros(len(rows), bool), np.full(len(rows), covers)
        for e in range(first, self.era(region, high) + 1):
            a, b = max(low, starts[e]), min(high, starts[e + 1] - 1, 2.0**62)
            may |= (t.may0[rows, e] <= b) & (a < t.may1[rows, e])
            must &= (t.must0[rows, e] <= a) & (b < t.must1[rows, e])
        ended = ~may & (t.lo[rows] <= low) & ~t.held[rows]
        if not covers and call.get("complete"):  # it has left the region
            may[:] = False
        mine = t.owner[rows] == self.number.get(who, -2)
        if mine.any():
            swaps, added = self.swaps[who], t.added[rows]
            swapped = swaps[at - 1] if (at := bisect_left(swaps, t1)) else None
            is_stale = (
                swapped is not None and self.synced[who].after(swapped) > t0
            )  # an old disk has forgotten deletes
            own, untouched = t1 < t.lost[rows], t.del0[rows] > t1
            eras = slice(first, self.era(region, high) + 1)
            left, omay = (
                t.may1[rows, eras].max(axis=1),
                np.where(t.held[rows], t.omay_e[rows, eras].min(axis=1), t.omay[rows]),
            )
            gone = own & (t.del1[rows] <= t0) | ~may & added & (low >= left) & (not is_stale)
            unindexed = (
                self.unindexed[who][at - 1]
                if (at := bisect_left(self.unindexed[who], t1))
                else -INF
            )
            saved = (
                added
                & own
                & (t.t1[rows] <= t0)
                & (min(high, 2.0**62) < omay)
                & (t1 < t.leave[rows])
            )
            saved &= t.held[rows] | covers | (t.t0[rows] > unindexed)
            ended = np.where(mine, gone | ended & ~added, ended)
            may = np.where(mine, ~gone & (may | added & (t.t0[rows] <= t1)), may)
            must = np.where(mine, untouched & (saved | must & (own | (not is_stale))), must)
        return must, may, ended, mine
