"""Holds a recorded history against each promise. usage: check.py LOGS"""

import itertools
import sys
from bisect import bisect_left
from collections import Counter, defaultdict

import numpy as np
from common import CLASSES, FIELDS, FILTERS, SPAN, query, vectors
from model import INF, MATCHES, Model, Steps, named, read, values

HANG_S, LOCAL_S, STALL_S, STARVED_S, ROUND_S = 60, 5, 5, 30, 30
LEAST_RESTORED_VERSION = 1 << 24  # a restore lifts versions by at least this
CAPTURE_BYTES = 1500  # on the wire
LOSSES = ("kill", "pause", "cut_off")  # the faults that lose a node
MATCH_RULES = [n for n, rule in enumerate(FILTERS) if "'match'" in str(rule)]
CHECKS = {
    "own adds are searchable": (1, 2, 38, 67),
    "an add is found at once": (2, 19),
    "at least once": (3, 32, 36, 38, 50, 67),
    "at most once": (4, 24, 38),
    "search never waits": (5,),
    "one whole version": (6, 45, 48, 51, 54, 55),
    "deletes stay deleted": (7, 25, 52),
    "recall": (8, 12),
    "always searchable": (9, 37),
    "a tablet starts": (9, 35, 40),
    "15 ms": (10,),
    "a retrain is cheap": (11,),
    "recall of what has arrived": (13,),
    "incomplete is said": (14,),
    "hits are sound": (15,),
    "filters are exact": (16,),
    "lists are whole": (17,),
    "pending is true": (18,),
    "own captures read back": (19,),
    "same question, same answer": (20,),
    "versions only grow": (21,),
    "no version from the future": (21,),
    "counts fit versions": (22, 51),
    "an add is whole or absent": (23,),
    "a key is added once": (24,),
    "no valid request is refused": (26, 58),
    "a sync ends in step": (27,),
    "confirmed means in the feed": (18, 27, 49),
    "a sync fails only for cause": (28,),
    "all converge": (29, 40),
    "no request hangs": (30,),
    "a lost node stalls no region": (31,),
    "a lost node stalls no tablet": (31,),
    "a slow node starves nobody": (32,),
    "held polls deliver": (33,),
    "a download resumes": (34,),
    "a bundle seeds": (35, 40, 57),
    "a sync follows a reassignment": (36,),
    "a full disk stops only adds": (37,),
    "no damage": (39,),
    "damage hides nothing": (6, 40),
    "a restore keeps every capture": (3, 61),
    "a folder exports its captures": (44,),
    "confirmed writes are kept": (45, 54, 57),
    "a change is whole or absent": (46, 55),
    "no stale answers": (47,),
    "records read back": (47, 53),
    "a repeat gets the first answer": (48,),
    "feed has what was added": (49,),
    "feed has one order": (49,),
    "promote takes live captures": (52,),
    "a patch needs its record": (53,),
    "bad requests are refused": (58, 63),
    "no process ends unasked": (59,),
    "the store verifies": (60,),
    "a restore works": (61,),
    "revocation holds at once": (65,),
    "a revoked tablet can't sync": (65,),
    "keys allow only their part": (66,),
    "a wipe erases": (67,),
    "the audit is exact": (68,),
    "no secret is written": (69,),
    "the test ran whole": (),
    "words find their records": (83, 84, 85, 88, 91),
    "match is exact": (90,),
    "a rare code comes first": (86, 87),
    "one hit for each value": (92, 93),
    "pages are whole": (94,),
    "like leaves its record out": (96,),
    "count is exact": (97, 98),
    "all regions as one": (105, 106, 107),
    "first comes first": (109, 110),
    "drop_first drops first": (111,),
    "nothing is overruled unseen": (122,),
    "a round comes": (123,),
    "a backlog is sent once": (125,),
    "an update keeps a backup whole": (140, 141),
}
STEPS = [
    "versions",
    "feeds",
    "listings",
    "exports",
    "nearest",
    "recall",
    "reads",
    "counts",
    "office",
    "syncs",
    "availability",
    "hangs",
    "stalls",
    "polls",
    "newcomers",
    "access",
    "ends",
    "queries",
    "uploads",
]


def overlap(spans, t0, t1):
    """How much of a time some spans cover."""
    total = 0
    for a, b in sorted(span for span in spans if span[0] < t1 and span[1] > t0):
        total += max(0, min(b, t1) - max(a, t0))
        t0 = max(t0, b)
    return total


def spread(values):
    return (
        "n %d, p50 %.4f, p99 %.4f, worst %.4f"  # noqa: UP031
        % (len(values), *np.percentile(values, (50, 99, 100)))
        if values
        else "none"
    )


class Checker(Model):
    def __init__(self, history):
        super().__init__(history)
        self.checked, self.violations, self.notes, self.matrices = (
            Counter(),
            defaultdict(list),
            [],
            {},
        )
        self.zero = history[0]["t0"]
        self.late = [(call["t0"], call["t1"]) for call in self.of["late"]]
        self.paused = {
            name: [(e["t0"], e["t1"]) for e in self.events.get((name, "pause"), ())]
            for name in (*self.tablets, *self.nodes)
        }

    def run(self, steps=STEPS):
        for step in steps:
            getattr(self, step)()
        return self

    def hold(self, check, holds, call, why="", count=1):
        self.checked[check] += count
        if not holds:
            self.violations[check].append((call, why() if callable(why) else why))

    def show(self, call, why):
        short = {
            k: v
            for k, v in call.items()
            if k not in ("op", "who", "t0", "t1") and len(str(v)) < 330
        }
        return f"{call['op']} on {call['who']} at {call['t0'] - self.zero:.2f}..{call['t1'] - self.zero:.2f} s: {why} {short}"  # noqa: E501

    def story(self, uid):
        """A write, and the last others of its id."""
        if not (w := self.writes.get(uid)):
            return f"{uid}, which was {'refused' if uid in self.refused else 'imported or never written'}"  # noqa: E501
        near = sorted(self.by_id[w.region, w.id], key=lambda other: other.t0)
        near = near[max(0, near.index(w) - 1) : near.index(w) + 4]
        return f"{w.id} in {w.region}: " + "; ".join(
            f"{'*' * (o is w)}{o.kind} by {o.owner or 'office'} at {o.t0 - self.zero:.2f} s, version {o.lo}..{o.hi}"  # noqa: E501
            for o in near
        )

    def took(self, call):
        """A call's time, less any that its process was paused or this machine was late."""
        t0, t1 = call["t0"], call["t1"]
        return (
            t1
            - t0
            - (
                overlap(self.late + self.paused.get(call.get("via", call["who"]), []), t0, t1)
                if t1 - t0 > 1
                else 0
            )
        )

    def flipped(self, name):
        files = sorted({event["file"] for event in self.events.get((name, "flip"), ())})
        return f"after bits flipped in {files}" if files else ""

    def faults(self, t0, t1, after=0):
        return [
            fault for fault in self.of["fault"] if fault["t0"] < t1 and t0 < fault["t1"] + after
        ]

    # What answers hold.

    def versions(self):
        began = {}
        answered = {
            done["call"]: done for _, _, done in self.calls("change", "promote", "rollback") if done
        }
        for call in (
            call
            for op in (
                "change",
                "import",
                "promote",
                "rollback",
                "head",
                "search",
                "ask",
                "status",
                "sync",
            )
            for call in self.of[op]
        ):
            t0 = began.setdefault(call["call"], call["t0"]) if "call" in call else call["t0"]
            for region, version in named(call).items():
                if call["who"] != "cloud":
                    self.hold(
                        "versions only grow",
                        version >= self.acked[self.life(call), region].before(t0),
                        call,
                    )
                    self.hold(
                        "no version from the future",
                        version <= self.heads[region].after(call["t1"]),
                        call,
                    )
                else:
                    self.hold(
                        "no stale answers",
                        version
                        >= self.shown[region].before(t0) + (call["op"] in ("change", "rollback")),
                        call,
                    )
                if (first := answered.get(call.get("call"), call)) is not call:
                    is_same = all(
                        first.get(field) == call.get(field)
                        for field in ("version", "promoted", "skipped")
                    )
                    self.hold(
                        "a repeat gets the first answer",
                        is_same,
                        call,
                        f"the first had version {first['version']}",
                    )
            if (
                call["who"] != "cloud"
                and call["st"] == 200
                and call["complete"]
                and not call.get("region")
            ):
                regions = call.get(
                    "regions",
                    ()
                    if "roams" in self.tablets[call["who"]]
                    else self.tablets[call["who"]]["regions"],
                )
                self.hold(
                    "incomplete is said",
                    call["versions"] and set(regions) <= set(call["versions"]),
                    call,
                )

    def feeds(self):
        """A restore begins a new feed, so each half of the history has its own places."""
        order, self.places, whole = (
            defaultdict(dict),
            [defaultdict(set), defaultdict(set)],
            defaultdict(set),
        )
        for page in self.good("feed"):
            half, region = page["t0"] > self.restored, page["region"]
            for at, (uid, sealed, crc) in enumerate(page["items"], page["at"]):
                w = self.writes.get(uid)
                sound = w and w.owner and (self.seal(uid), w.crc) == (sealed, crc)
                sound = sound and region in self.tablets[w.owner]["regions"][:1] + self.tablets[
                    w.owner
                ].get("roams", [])
                self.hold("feed has what was added", sound, page, lambda: self.story(uid))
                self.hold(
                    "feed has one order", order[half, region].setdefault(at, uid) == uid, page, at
                )
                self.places[half][uid].add((region, at))
            whole[page["reader"]].update(item[0] for item in page["items"])
        audits = {
            which: min((p["t0"] for p in self.of["feed"] if p["reader"] == which), default=None)
            for which in ("first", "last")
        }
        unsent = {
            (c["who"], c["audit"]): c.get("pending", "some")
            for c in self.of["sync"]
            if "audit" in c
        }
        told = defaultdict(list)
        for batch in self.adds:
            call = {"op": "add", "who": batch[0].owner, "t0": batch[0].t0, "t1": batch[0].t1}
            for half, (which, audit) in enumerate(audits.items()):
                if audit is None or batch[0].t0 > audit:
                    continue
                for w in batch:
                    places = self.places[half].get(w.uid, ())
                    self.hold(
                        "at most once",
                        len(places) <= 1,
                        call,
                        lambda: f"{places} {self.story(w.uid)}",
                    )
                    is_due = (w.t1 < INF and w.lost == INF) or w.confirmed < audit
                    if is_due and half and not (w.in_backup or w.keeps or w.t0 > self.restored):
                        self.hold(
                            "a restore keeps every capture",
                            w.uid in whole[which],
                            call,
                            lambda: (
                                f"only the lost store has it, as a wipe took it off its tablet: {self.story(w.uid)}"  # noqa: E501
                            ),
                        )
                    elif is_due and not (
                        half
                        and self.tablets[w.owner].get("crowd")
                        and w.confirmed > audits["first"]
                    ):
                        self.hold(
                            "at least once",
                            w.uid in whole[which],
                            call,
                            lambda: (
                                (
                                    f"UNSENT at the {which} audit"
                                    if unsent.get((w.owner, which)) and w.confirmed > audit
                                    else f"LOST at the {which} audit"
                                )
                                + f": {self.story(w.uid)}"
                            ),
                        )
                    known = w.told if not half or w.in_backup else w.told_again
                    for region, at in places if known < INF else ():
                        told[half, region].append((known, at))
            if batch[0].t1 == INF and batch[0].lost == INF and batch[0].keeps and audits["last"]:
                self.hold(
                    "an add is whole or absent",
                    sum(w.uid in whole["last"] for w in batch) in (0, len(batch)),
                    call,
                )
        told = defaultdict(Steps, {key: Steps(pairs) for key, pairs in told.items()})
        ends = defaultdict(list)
        for page in (
            page for page in self.good("feed") if not page["items"] and page["reader"] != "stale"
        ):
            self.hold(
                "confirmed means in the feed",
                told[page["t0"] > self.restored, page["region"]].before(page["t0"]) < page["at"],
                page,
            )
            ends[page["region"]] += [(page["t0"], page["at"])] * (page["t0"] < self.restored)
        ends = defaultdict(Steps, {region: Steps(pairs) for region, pairs in ends.items()})
        for call in (call for call in self.of["list"] if call.get("pending")):
            for region, rows in self.groups.get(call["group"], {}).items():
                must, may, _, mine = self.expect(region, rows, call)
                for row, is_due, is_allowed in zip(rows[mine], must[mine], may[mine], strict=False):
                    w = self.tables[region].writes[row]
                    waits = call["t1"] < self.restored and any(
                        at >= ends[r].after(call["t1"]) for r, at in self.places[0].get(w.uid, ())
                    )
                    if w.owner and w.uid in call["hits"]:
                        known = w.told if call["t1"] < self.restored else w.told_again
                        self.hold(
                            "pending is true",
                            is_allowed and (known > call["t0"] or "ages" in self.tablets[w.owner]),
                            call,
                            self.story(w.uid),
                        )
                    elif w.owner and is_due and waits and MATCHES[call["rule"]][w.uid % CLASSES]:
                        self.hold("pending is true", False, call, "it lacks " + self.story(w.uid))

    def sound(self, call):
        uids = call["hits"]
        self.hold(
            "a change is whole or absent",
            self.refused.isdisjoint(uids),
            call,
            "it holds a write that was refused",
            0,
        )
        self.hold(
            "hits are sound",
            len(set(uids)) == len(uids) and call["seals"] == [*map(self.seal, uids)],
            call,
            "an id or payload",
        )
        if call.get("rule") is not None:
            self.hold(
                "filters are exact",
                all(MATCHES[call["rule"]][uid % CLASSES] for uid in uids),
                call,
                "a hit fails the filter",
            )
        if call.get("rule") in MATCH_RULES:
            self.hold(
                "match is exact",
                all(MATCHES[call["rule"]][uid % CLASSES] for uid in uids),
                call,
                "a hit fails the filter",
            )

    def judge(self, call, rows_by_region, span=None):
        """The uids that an answer must hold, may hold, and has seen the end of; and its tablet's
        own."""
        sets = set(), set(), set(), set()
        for region, rows in rows_by_region.items():
            uids = self.tables[region].uid[rows]
            must, *others = self.expect(region, rows, call, span)
            for found, mask in zip(
                sets, (must & MATCHES[call.get("rule")][uids % CLASSES], *others), strict=False
            ):
                found.update(uids[mask].tolist())
        return sets

    def compare(self, call, has, must, may, ended, mine, check):
        def about(words, uids):
            return lambda: f"{words} {len(uids)}, such as {self.story(min(uids))}"

        lacks, extra = must - has, has - may
        if "damaged" in self.tablets.get(call["who"], ()):
            self.hold(
                "damage hides nothing",
                not lacks or not call["complete"],
                call,
                about("it says it is complete, and lacks", lacks),
            )
            lacks = set()
        if call.get("rule") is not None and call["op"] == "search":
            self.hold("filters are exact", not lacks, call, about("it lacks", lacks), 0)
        self.hold(
            "own adds are searchable",
            not lacks & mine,
            call,
            about("it lacks", lacks & mine),
            len(must & mine),
        )
        self.hold(
            "deletes stay deleted",
            not extra & ended,
            call,
            about("it returns", extra & ended),
            len(ended - may),
        )
        self.hold(check, not lacks - mine, call, about("it lacks", lacks - mine))
        self.hold(check, not extra - ended, call, about("it wrongly has", extra - ended), 0)

    def listings(self):
        """Whole groups, as filtered searches and lists give them."""
        for call in self.good("search") + self.of["list"]:
            if call.get("group") and not call.get("pending"):
                self.sound(call)
                sets = self.judge(call, self.groups.get(call["group"], {}))
                self.compare(
                    call,
                    set(call["hits"]),
                    *sets,
                    "one whole version" if call["op"] == "search" else "lists are whole",
                )

    def queries(self):
        """Words, groups, pages, `like`, counts and searches of several regions. Each is of a
        whole group, but for a code."""
        for call in self.of["ask"] + self.of["pages"]:
            if call["form"] == "like" and call["st"] in (200, 404):
                self.like(call)
            if call.get("st", 200) != 200:
                continue
            self.sound(call)
            has, form = set(call["hits"]), call["form"]
            rows = (
                self.rows_of(has | {call["wanted"]})
                if form == "code"
                else self.groups.get(call["group"], {})
            )
            if "among" in call:
                searched = set(call.get("versions", call.get("before")))
                rows = {region: rows[region] for region in searched & set(rows)}
                if form != "pages":
                    is_said = searched <= set(call["among"]) and call["complete"] == (
                        searched == set(call["among"])
                    )
                    is_cause = (
                        call["complete"]
                        or self.faults(call["t0"], call["t1"], STALL_S)
                        or call["t1"] - call["t0"] > 2
                    )
                    self.hold(
                        "all regions as one", is_said and is_cause, call, "a region was left out"
                    )
            must, may, ended, mine = self.judge(call, rows)
            if form == "code":
                self.compare(
                    call, has & set(self.writes), set(), may, ended, mine, "one whole version"
                )
                if call["wanted"] in must:
                    is_first = call["hits"][:1] == [call["wanted"]] and call["scores"][0] >= (
                        4 if call["typo"] else 16
                    )
                    self.hold(
                        "a rare code comes first",
                        is_first,
                        call,
                        lambda: self.story(call["wanted"]),
                    )
                continue
            passing = MATCHES[call["rule"]] & MATCHES[call.get("text")]
            must, may = ({uid for uid in uids if passing[uid % CLASSES]} for uids in (must, may))
            if form == "like":
                must -= {w.uid for w in self.by_id[call["like"][0], "%s.b%d" % tuple(call["like"])]}  # noqa: UP031
            if form == "count":
                self.tally(call, must, may)
                continue
            self.hold(
                "pages are whole" if form == "pages" else "hits are sound",
                len(set(map(tuple, call["ids"]))) == len(call["ids"]),
                call,
                "twice",
                0,
            )
            self.hold(
                "hits are sound",
                call.get("scores", []) == sorted(call.get("scores", []), reverse=True),
                call,
                "out of order",
                0,
            )
            if is_plain := "query" in call and "lifted" not in call and form != "pages":
                errors = np.abs(self.true_scores(call, query(None, call["query"])) - call["scores"])
                self.hold("hits are sound", errors.max(initial=0) <= 0.02, call, "a score", 0)
            must = set() if form == "page" else must
            if "by" in call:
                must = self.ungrouped(call, must, is_plain)
            check = (
                "words find their records"
                if {"text", "lifted"} & set(call)
                else "all regions as one"
                if "among" in call
                else "one whole version"
            )
            check = {
                "pages": "pages are whole",
                "groups": "one hit for each value",
                "like": "like leaves its record out",
            }.get(form, check)
            self.compare(call, has, must, may, ended, mine, check)

    def ungrouped(self, call, must, is_plain):
        """Those of the records that no hit stands for. Under a plain vector, that hit must be
        about as near or nearer."""

        def of(uid):
            return [
                v
                for v in values(FIELDS[uid % CLASSES], call["by"])
                if v is not None and not isinstance(v, dict)
            ]

        taken = [
            (value, score)
            for uid, score in zip(
                call["hits"],
                call["scores"] if is_plain else [INF] * len(call["hits"]),
                strict=False,
            )
            for value in of(uid)
        ]
        self.hold(
            "one hit for each value",
            len(best := dict(taken)) == len(taken),
            call,
            "two hits share a value",
        )
        rest = sorted(must - set(call["hits"]))
        scores = (
            self.true_scores({"hits": rest, "scores": [-1] * len(rest)}, query(None, call["query"]))
            if is_plain
            else [0] * len(rest)
        )
        return must - {
            uid
            for uid, score in zip(rest, scores, strict=False)
            if any(best.get(value, -INF) >= score - 0.02 for value in of(uid))
        }

    def like(self, call):
        region, n = call["like"]
        id_, uid = f"{region}.b{n}", list(self.regions).index(region) * SPAN + n
        must, may, _, _ = self.judge(
            call | {"rule": None}, self.rows_of(w.uid for w in self.by_id[region, id_])
        )
        if uid in self.still(region):
            must, may = call["who"] == "cloud" or "steady" in self.tablets[call["who"]], True
            if (
                call["st"] == 200 and "lifted" not in call
            ):  # a tablet has only the record's code, whose error adds to the hit's
                errors = np.abs(self.true_scores(call, query(None, uid)) - call["scores"])
                self.hold(
                    "like leaves its record out", errors.max(initial=0) <= 0.04, call, "a score", 0
                )
        holds = may and [region, id_] not in call["ids"] if call["st"] == 200 else not must
        self.hold("like leaves its record out", holds, call, id_)

    def tally(self, call, must, may):
        low, high = (
            Counter(
                v
                for uid in uids
                for v in values(FIELDS[uid % CLASSES], call["by"])
                if not isinstance(v, dict)
            )
            for uids in (must, may)
        )
        sizes, got = (
            [group["count"] for group in call["groups"]],
            Counter({group["value"]: group["count"] for group in call["groups"]}),
        )
        self.hold(
            "count is exact",
            len(must) <= call["count"] <= len(may),
            call,
            f"not in {len(must)}..{len(may)}",
        )
        is_right = (
            all(low[value] <= got[value] <= high[value] for value in (*low, *got))
            and len(got) == len(sizes)
            and all(sizes)
        )
        self.hold(
            "count is exact",
            is_right and sizes == sorted(sizes, reverse=True),
            call,
            "its groups",
            0,
        )

    def exports(self):
        for call in self.good("export"):
            region, has = call["region"], set(call["hits"])
            self.sound(call)
            low, high, _ = self.span(call, region)
            still, t = set(self.still(region)), self.tables[region]
            present, faults = np.isin(t.uid, call["hits"]), None
            for version in range(
                int(low), int(min(high, low + 2000)) + 1
            ):  # one version must explain all of it
                must, may, _, _ = self.expect(region, t.all, call, (version, version, True))
                wrong = set(t.uid[must & ~present].tolist()) | set(
                    t.uid[present & ~may].tolist()
                ) - set(t.uid[may].tolist())
                faults = wrong if faults is None or len(wrong) < len(faults) else faults
                if not faults:
                    break
            faults = (faults or set()) | still - has | has - still - set(t.rows)
            faults |= {
                uid
                for uid, crc in zip(call["hits"], call["crcs"], strict=False)
                if uid in self.writes and self.writes[uid].crc not in (crc, None)
            }
            self.hold(
                "confirmed writes are kept",
                not faults,
                call,
                lambda: f"{len(faults)}, such as {self.story(min(faults))}",
                len(has),
            )
            batches = defaultdict(set)
            for w in (w for w in t.writes if w.whole and w.group == "probe"):
                batches[w.whole].add(w.uid in has)
            for number, arrived in batches.items():
                self.hold("a change is whole or absent", len(arrived) == 1, call, f"call {number}")

    def rows_of(self, uids):
        found = defaultdict(list)
        for uid in uids:
            if w := self.writes.get(uid):
                found[w.region] += self.tables[w.region].rows[uid]
        return {region: np.array(rows) for region, rows in found.items()}

    def true_scores(self, call, asked):
        uids = [self.writes[uid].vector if uid in self.writes else uid for uid in call["hits"]]
        return (
            np.where(np.array(uids) < 0, call["scores"], vectors(np.abs(uids)) @ asked)
            if uids
            else np.zeros(0)
        )

    def nearest(self):
        answers = {}
        for call in (call for call in self.good("search") if "query" in call):
            self.sound(call)
            has, scores = set(call["hits"]), call["scores"]
            errors = np.abs(self.true_scores(call, query(call["kind"], call["query"])) - scores)
            self.hold(
                "hits are sound",
                scores == sorted(scores, reverse=True) and errors.max(initial=0) <= 0.02,
                call,
                "a score",
            )
            matches = sum(
                MATCHES[call["rule"]].mean() * len(self.still(region))
                for region in call["versions"]
            )
            self.hold("hits are sound", len(has) == 10 or matches < 30, call, "too few", 0)
            must, may, ended, mine = self.judge(
                call, self.rows_of(has | ({call["query"]} if call["kind"] == "own" else set()))
            )
            may |= {
                uid
                for uid in has
                if uid not in self.writes
                and (region := self.region_of(uid))
                and self.span(call, region)
            }
            self.compare(call, has, set(), may, ended, mine, "one whole version")
            if call["query"] in must:
                self.hold(
                    "an add is found at once",
                    call["query"] in has,
                    call,
                    lambda: self.story(call["query"]),
                )
            if (
                call["who"] != "cloud"
                and call["complete"]
                and "slot" not in self.tablets[call["who"]]
                and not call["who"].startswith("new")
            ):
                key = (
                    call["who"],
                    call["kind"],
                    call["query"],
                    call["rule"],
                    *call["versions"].items(),
                )
                if answers.setdefault(key, call) is not call:
                    self.hold(
                        "same question, same answer",
                        answers[key]["hits"] == call["hits"],
                        call,
                        answers[key]["hits"],
                    )

    def best(self, region, queries, calls, arrived):
        """For each query, the top scores in a region among what its answer must have covered."""
        t, still = self.tables[region], np.array(self.still(region))
        if region not in self.matrices:
            self.matrices[region] = [
                np.concatenate(
                    [vectors(part) for part in np.array_split(uids, 1 + len(uids) // 5000)]
                )
                for uids in (still, np.abs(t.vector))
            ]
        fixed, written = self.matrices[region]
        if arrived is not None and len(arrived) < len(still):
            still, fixed = still[is_there := np.isin(still, arrived)], fixed[is_there]
        for call, old, new in zip(calls, queries @ fixed.T, queries @ written.T, strict=False):
            if arrived is None and region not in call["versions"]:
                yield []
                continue
            old = old if call["rule"] is None else old[MATCHES[call["rule"]][still % CLASSES]]
            old = np.partition(old, -10)[-10:] if len(old) > 10 else old
            rows = np.flatnonzero(
                (new > (old.min() if len(old) == 10 else -1))
                & MATCHES[call["rule"]][t.uid % CLASSES]
                & (t.vector >= 0)
            )
            yield old.tolist() + new[rows[self.expect(region, rows, call)[0]]].tolist()

    def recall(self, most=100):
        """Each kind of query alone, on each tablet. In a first download, a list or the count
        says what has arrived."""
        samples, lists = (
            defaultdict(list),
            {call["who"]: call for call in self.of["list"] if not call["group"]},
        )
        full = {
            name: min(
                (
                    c["t1"]
                    for c in self.good("status")
                    if c["who"] == name and c["count"] >= self.regions["big"]["records"] + 3
                ),
                default=INF,
            )
            for name in lists
        }
        for call in (call for call in self.good("search") if call.get("kind") not in (None, "own")):
            who = call["who"]
            if call["complete"] and call["versions"]:
                samples[
                    "recall",
                    who
                    if who == "cloud" or self.tablets[who].get("large")
                    else "+".join(sorted(call["versions"])),
                    call["kind"],
                    "",
                ].append(call)
            elif who in lists and call["t0"] > lists[who]["t1"]:
                samples[
                    "recall of what has arrived",
                    who,
                    call["kind"],
                    "all" if call["t0"] > full[who] else "part",
                ].append(call)
        table = defaultdict(dict)
        for (check, who, kind, state), calls in samples.items():
            step = (
                1 if state == "part" else max(1, len(calls) // most)
            )  # the list is true only of the first
            calls = calls[::step][:most]
            queries, best = (
                np.array([query(kind, call["query"]) for call in calls]),
                [[] for _ in calls],
            )
            arrived = (
                {"": None, "all": self.still("big")}[state]
                if state != "part"
                else lists[who]["hits"]
            )
            for region in (
                {"big"} if state else {region for call in calls for region in call["versions"]}
            ):
                for scores, more in zip(
                    best, self.best(region, queries, calls, arrived), strict=False
                ):
                    scores += more
            got = [
                min(
                    1,
                    np.sum(self.true_scores(call, asked) >= sorted(scores)[-10:][0] - 1e-6)
                    / min(10, len(scores)),
                )
                for call, asked, scores in zip(calls, queries, best, strict=False)
                if scores
            ]
            table[f"{who} {state and f'with {state} arrived'}".strip()][kind] = (
                f"{np.mean(got):.3f} ({len(got)})"
            )
            if len(got) >= 20:  # a sample must be short by more than chance explains
                margin = 2 * np.std(got) / len(got) ** 0.5
                self.hold(
                    check,
                    np.mean(got) + margin >= 0.95,
                    calls[0],
                    f"{kind} queries get {np.mean(got):.3f} over {len(got)}",
                    len(got),
                )
        self.notes += [
            f"recall on {who}: {dict(sorted(kinds.items()))}"
            for who, kinds in sorted(table.items())
        ]

    def reads(self):
        for call in (call for call in self.of["get"] if call["st"] in (200, 404)):
            must, may, _, _ = self.judge(
                call, self.rows_of(w.uid for w in self.by_id[call["region"], call["id"]])
            )
            [uid] = call.get("hits", [None])
            holds = (
                uid in may
                and self.writes[uid].crc in (call["crc"], None)
                and call["seals"] == [self.seal(uid)]
                if uid is not None
                else not must
            )
            self.hold(
                "records read back",
                holds,
                call,
                lambda: self.story(uid if uid is not None else min(must)),
            )
        for call in (call for call in self.of["own"] if call["st"] in (200, 404)):
            if (w := self.writes[call["uid"]]).uid in self.judge(call, self.rows_of([w.uid]))[0]:
                self.hold(
                    "own captures read back",
                    (call.get("seals"), call.get("crc")) == ([self.seal(w.uid)], w.crc),
                    call,
                    self.story(w.uid),
                )
        for call in (call for call in self.of["readd"] if call["st"] not in (0, 507)):
            self.hold("a key is added once", call["st"] == (200 if call["same"] else 409), call)
        for call in self.good("rescue"):
            t = {
                region: np.flatnonzero(table.owner == self.number[call["who"]])
                for region, table in self.tables.items()
            }
            must, may, _, _ = self.judge(call | {"versions": call["at"]}, t)
            must -= {
                uid
                for uid in must
                if ((w := self.writes[uid]).omay < INF and not w.held)
                or w.lost < INF
                or w.leave < INF
            }
            bad = must - set(call["hits"]) | {
                u
                for u, crc in zip(call["hits"], call["crcs"], strict=False)
                if u not in may or self.writes[u].crc != crc
            }
            self.hold(
                "a folder exports its captures",
                not bad,
                call,
                lambda: f"{len(bad)}, such as {self.story(min(bad))}",
                len(call["hits"]),
            )

    def counts(self):
        answers = (
            self.good("sync")[::3]
            + self.good("status")[::50]
            + [call for call in self.good("sync") if "audit" in call]
        )
        for call in self.good("head")[::5] + [
            call for call in answers if call["complete"] and "crowd" not in call["regions"]
        ]:
            low = high = 0
            for region in named(call):
                must, may, _, _ = self.expect(region, self.tables[region].all, call)
                low, high = (
                    total + len(self.still(region))
                    for total in (
                        low + len(set(self.tables[region].uid[must].tolist()))
                        if call["who"] != "cloud"
                        else low + must.sum(),
                        high + may.sum(),
                    )
                )
            if "roams" in self.tablets.get(
                call["who"], ()
            ):  # it may still have captures of a region that it has left
                high += sum(
                    (t.owner == self.number[call["who"]]).sum()
                    for region, t in self.tables.items()
                    if region not in named(call)
                )
            self.hold(
                "counts fit versions", low <= call["count"] <= high, call, f"not in {low}..{high}"
            )

    def office(self):
        for call in self.promotes:
            self.hold(
                "promote takes live captures",
                sorted(call["promoted"] + call["skipped"]) == sorted(call["wanted"]),
                call,
                "",
                0,
            )
            for id_ in call["promoted"]:
                self.hold(
                    "promote takes live captures",
                    self.live_captures(call, id_),
                    call,
                    lambda: "took " + self.story(call["wanted"].get(id_)),
                )
            for id_ in call["skipped"]:
                capture = self.writes[call["wanted"][id_]]
                others = (
                    w
                    for w in self.by_id[call["region"], id_]
                    if w is not capture and w.t0 < call["t1"]
                )
                self.hold(
                    "promote takes live captures",
                    any(
                        (w.t0 if w.owner else w.t1) > capture.t0 or w.lost < capture.t0
                        for w in others
                    ),
                    call,
                    lambda: "skipped " + self.story(capture.uid),
                )
        denied = {call["call"]: call for call in self.of["change"] if call["st"] in (404, 409)}
        for _, first, done in self.calls("change"):
            for id_, _, _ in (
                first["patches"] if (last := done or denied.get(first["call"])) else ()
            ):
                low, high, _ = self.span(first | {"st": 0, "t1": last["t1"]}, first["region"])
                high = done["version"] - 1 if done else min(high, low + 2000)
                states = (
                    self.state(first["region"], id_, version)
                    for version in range(int(low), int(high) + 1)
                )
                self.hold(
                    "a patch needs its record",
                    any(s == "unknown" or (s is None) != bool(done) for s in states),
                    last,
                )
        for audit in self.of["audit"]:
            listed, low, high = Counter(map(tuple, audit["entries"])), Counter(), Counter()
            for live, first, done in self.calls("change", "import", "promote", "rollback"):
                if live and first["t0"] < audit["t0"] and not first.get("bad"):
                    low[first["op"], first["region"]] += bool(done) and done.get("promoted") != []
                    high[first["op"], first["region"]] += 1
            for key in high:
                self.hold(
                    "the audit is exact",
                    low[key] <= listed[key] <= high[key],
                    audit,
                    f"{key}: {listed[key]}, not {low[key]}..{high[key]}",
                    listed[key],
                )

    # Progress.

    def revocations(self):
        """Each tablet whose token was ended, from the first try to the answer, and until when."""
        enrolled = [
            (first["t0"], name) for _, first, _ in self.calls("enrol") for name in first["names"]
        ]
        for _, first, done in self.calls("revoke"):
            yield (
                first,
                done or first | {"t1": INF},
                min(
                    (t for t, name in enrolled if name == first["tablet"] and t > first["t0"]),
                    default=INF,
                ),
            )

    def syncs(self):
        revoked, moves = list(self.revocations()), self.of["reassign"]
        for call in self.of["sync"]:
            who = call["who"]
            if call["st"] == 200:
                behind = [
                    r
                    for r in call["regions"]
                    if call["versions"].get(r, -1) < self.confirmed[r].before(call["t0"])
                ]
                self.hold(
                    "a sync ends in step",
                    call["complete"] and call["regions"] and not behind,
                    call,
                    behind,
                )
                last = (
                    [m for m in moves if m["tablet"] == who and m["t0"] < call["t1"]][-1:]
                    if "roams" in self.tablets[who]
                    else ()
                )
                for move in (m for m in last if m["st"] == 200 and m["t1"] < call["t0"]):
                    self.hold(
                        "a sync follows a reassignment",
                        list(call["versions"]) == [move["to"]],
                        call,
                        move["to"],
                    )
            elif call["st"]:
                is_cause = call["st"] == 504 and call["t1"] - call["t0"] > call["seconds"] - 0.05
                is_cause |= call["st"] == 502 and any(
                    f["tablet"] == who and f["t0"] < call["t1"] and call["t0"] < until
                    for f, _, until in revoked
                )
                is_cause |= call["st"] == 507 and "fills" in self.tablets[who]
                is_cause |= call["st"] == 503 and any(
                    call["t0"] - 1 < t < call["t1"] for t in self.times(who, "stop")
                )
                self.hold("a sync fails only for cause", is_cause, call)
            if "audit" in call or "newcomer" in call:
                self.hold(
                    "all converge",
                    call["st"] == 200 and not call["pending"],
                    call,
                    self.flipped(who),
                )
        for call in self.of["forked"]:
            self.hold(
                "all converge",
                call["synced"] == 200 and sorted(call["has"] or ()) == sorted(call["wanted"]),
                call,
            )
        for call in self.of["unasked"]:
            self.hold("all converge", call["caught_up"], call, str(call["status"]))
        for call in self.good("status") + self.good("sync"):
            self.hold("no damage", not call["damage"] and not call["refused"], call)
            if "full_at" in call:
                self.hold(
                    "a full disk stops only adds",
                    call["versions"].get("quiet", -1) >= call["full_at"] and call["waiting"] == 0,
                    call,
                )
        for call in (
            call
            for call in self.of["delete"]
            if call["st"] and "fills" in self.tablets[call["who"]]
        ):
            self.hold("a full disk stops only adds", call["st"] == 200, call)

    def availability(self):
        """A tablet may fail to answer only from the moment that it is ended until it is up
        again."""
        downs = {
            name: [(-INF, (ups := [*self.times(name, "up"), INF])[0])]
            + [(t, ups[bisect_left(ups, t)]) for t in self.times(name, "kill", "stop", "exit")]
            for name in self.tablets
        }
        for call in (
            call
            for op in ("search", "ask", "page", "status", "own", "add", "delete")
            for call in self.of[op]
            if call["who"] != "cloud"
        ):
            is_down = call["st"] in (0, 503) and any(
                a <= call["t1"] and call["t0"] <= b for a, b in downs[call["who"]]
            )
            if call["op"] in ("search", "ask"):
                self.hold(
                    "always searchable",
                    call["st"] == 200 or is_down or (call["st"] == 404 and "like" in call),
                    call,
                )
                self.hold("search never waits", self.took(call) < LOCAL_S, call)
            else:
                tablet = self.tablets[call["who"]]
                is_cause = call["op"] == "add" and (
                    (call["st"] == 507 and "fills" in tablet)
                    or (call["st"] == 409 and "ages" in tablet)
                )
                self.hold(
                    "no valid request is refused",
                    call["st"] == 200
                    or is_down
                    or is_cause
                    or (call["op"], call["st"]) == ("own", 404),
                    call,
                )
        asked = [
            "change",
            "head",
            "get",
            "search",
            "ask",
            "feed",
            "ack",
            "promote",
            "rollback",
            "reassign",
            "revoke",
            "enrol",
            "make",
            "end",
            "export",
            "retrain",
            "import",
            "bundle",
        ]
        for call in (
            call for op in asked for call in self.of[op] if call["who"] == "cloud" and call["st"]
        ):
            if call.get("bad"):
                continue
            is_cause = call["st"] in (200, 202) or (
                call["st"] in (429, 503) and call["retry_after"]
            )
            is_cause |= call["st"] == 404 and (
                call["op"] in ("get", "end") or bool(call.get("patches")) or "like" in call
            )
            if call["st"] == 409 and call.get(
                "patches"
            ):  # the repeat of such a 404, whose first answer was lost
                tries = [
                    c["st"]
                    for c in self.of["change"]
                    if c["call"] == call["call"]
                    and c["t0"] < call["t0"]
                    and "ConnectionRefused" not in c.get("error", "")
                ]
                is_cause |= 200 not in tries and any(
                    status == 0 or status >= 500 for status in tries
                )
            is_cause |= call["st"] == 410 and call["op"] == "feed" and call["t0"] > self.restored
            is_cause |= call["via"] == "command" and any(
                f["what"] in ("kill_all", "restore") for f in self.faults(call["t0"], call["t1"])
            )
            self.hold("no valid request is refused", is_cause, call)
        for call in self.of["bad"] + [
            call for call in self.of["change"] + self.of["import"] if call.get("bad")
        ]:
            self.hold(
                "bad requests are refused",
                call["st"] != 200
                and (call["st"] < 500 or call["st"] == 503 or call["via"] == "command"),
                call,
            )
        for event in self.of["event"]:
            is_tablet = event["who"] in self.tablets
            if event["what"] in ("exit", "stuck"):
                self.hold(
                    "a tablet starts"
                    if is_tablet and not event.get("was_up")
                    else "no process ends unasked",
                    event.get("asked"),
                    event,
                )
            elif event["what"] == "up" and is_tablet:
                self.hold("a tablet starts", True, event)
        calm = [(c["t0"], c["t1"]) for c in self.of["timers"] if c["p99"] < 0.002]
        starts, local = (
            [a for a, _ in calm],
            [c for c in self.good("search") if c["who"] != "cloud" and "query" in c],
        )
        timed = [
            c["took_us"] / 1e6
            for c in local
            if (at := bisect_left(starts, c["t0"])) and c["t1"] < calm[at - 1][1]
        ]
        self.notes.append(
            f"top 10 on tablets, in s: {spread([c['took_us'] / 1e6 for c in local])}; with cores to spare: {spread(timed)}"  # noqa: E501
        )
        if len(timed) >= 500:
            self.hold(
                "15 ms",
                np.percentile(timed, 99) < 0.015,
                self.of["config"][0],
                spread(timed),
                len(timed),
            )

    def hangs(self):
        began = {}
        for call in (call for call in self.history if "st" in call):
            limit = LOCAL_S * 4 if call["who"] != "cloud" and call["via"] != "command" else HANG_S
            limit = (
                call["seconds"] + LOCAL_S
                if call["op"] == "sync"
                else 3 * HANG_S
                if call.get("via") == "command"
                else limit
            )
            if call["who"] == "cloud" and "call" in call:  # with its retries
                call = call | {"t0": began.setdefault(call["call"], call["t0"])}
            if call["t1"] - call["t0"] < limit or self.took(call) < limit:
                self.hold("no request hangs", True, call)
            else:
                is_slow = any(f["what"] == "slow" for f in self.faults(call["t0"], call["t1"]))
                self.hold(
                    "a slow node starves nobody"
                    if is_slow and call["who"] == "cloud"
                    else "no request hangs",
                    False,
                    call,
                )

    def stalls(self):
        """Times in which a region confirmed nothing through a healthy node, or a healthy tablet
        got nothing confirmed."""
        waits, since = [], {}
        for call in (call for call in self.of["change"] if call.get("probe") and not call["bad"]):
            t0 = since.setdefault((call["region"], call["via"]), call["t0"])
            if call["st"] == 200:
                waits.append(
                    (
                        "region",
                        {
                            "op": "writes",
                            "who": call["region"],
                            "t0": t0,
                            "t1": call["t1"],
                            "node": call["via"],
                        },
                        0,
                    )
                )
                del since[call["region"], call["via"]]
        waits += [("reader", call | {"node": call["via"]}, 0) for call in self.of["get"]]
        waits += [("tablet", call, 0) for call in self.of["confirmation"]]
        waits += [
            ("tablet", call, 0)
            for call in self.of["sync"]
            if self.tablets[call["who"]].get("steady") and call["seconds"] > 1
        ]
        for call in self.of[
            "backlog"
        ]:  # between two confirmations, less the time to send what the second confirmed
            falls = call["falls"] + call["falls"][-1:]
            waits += [
                (
                    "tablet",
                    {"op": "uploads", "who": call["who"], "t0": a, "t1": b, "pending": was},
                    (was - left) * CAPTURE_BYTES / call["rate"],
                )
                for (a, was, b), (_, left, _) in itertools.pairwise(falls)
                if was
            ]
        seen = defaultdict(list)
        for kind, call, allowed in waits:
            faults = self.faults(call["t0"], call["t1"], 1)
            if not faults or any(f["who"] == call.get("node") for f in faults):
                continue
            stall, whats = self.took(call) - allowed, {f["what"] for f in faults}
            seen[kind if call["op"] != "uploads" else "crowd", "+".join(sorted(whats))].append(
                stall
            )
            why = f"{stall:.1f} s, beside " + ", ".join(
                f"{f['what']} of {f['who']} at {f['t0'] - self.zero:.1f} s" for f in faults
            )
            if "slow" in whats:
                self.hold("a slow node starves nobody", stall <= STARVED_S, call, why)
            elif len(faults) == 1 and whats <= set(LOSSES) and kind != "reader":
                self.hold(f"a lost node stalls no {kind}", stall <= STALL_S, call, why)
        for kind in ("region", "reader", "tablet", "crowd"):
            self.notes.append(
                f"worst stall of a {kind}, in s: { {what: round(max(s), 1) for (k, what), s in sorted(seen.items()) if k == kind} }"  # noqa: E501
            )

    def polls(self):
        """A node that vanishes with a poll is noticed within a minute, so only without one is 2
        s due."""
        answers = sorted(
            (c["t0"], c["versions"].get("calm", -1))
            for c in self.good("status") + self.good("search")
            if c["who"] == "idle"
        )
        waits, last = [], -INF
        for _, _, done in self.calls("change"):
            if done and done["region"] == "calm":
                due, last = (
                    2 if done["t1"] > last + 10 else 7,
                    done["t1"],
                )  # a busy region is polled every 5 s
                without = max((t for t, version in answers if version < done["version"]), default=0)
                call = {
                    "op": "delete",
                    "who": "idle",
                    "t0": done["t1"],
                    "t1": max(without, done["t1"]),
                    "version": done["version"],
                }
                waits.append(self.took(call))
                self.hold(
                    "held polls deliver",
                    waits[-1] <= (70 if self.faults(call["t0"], call["t1"], 70) else due),
                    call,
                )
        self.notes.append(f"a delete reaches an idle tablet, in s: {spread(waits)}")

    def uploads(self):
        for call in (
            self.of["round"] + self.of["confirmation"]
        ):  # a lone held add may wait, and no other write
            faults, due = (
                self.faults(call["t0"], call["t1"], STALL_S),
                ROUND_S + 1 if call["op"] == "round" else STALL_S,
            )
            if not any(
                fault["what"] == "restore"
                for fault in self.faults(call["t0"], call["t1"], STARVED_S)
            ):
                self.hold("a round comes", self.took(call) <= due + STARVED_S * bool(faults), call)
        self.notes.append(
            f"a lone held add waits, in s: {spread([self.took(call) for call in self.of['round']])}"
        )
        backlogs = {call["who"]: call["falls"][0][1] for call in self.of["backlog"]}
        for call in (call for call in self.good("sync") if call["who"] in backlogs):
            self.hold(
                "a backlog is sent once",
                call["sent_bytes"] < 1.5 * CAPTURE_BYTES * backlogs[call["who"]],
                call,
                backlogs[call["who"]],
            )
        for call in self.good("sync") + self.good("status"):
            if {"only_adds", "crowd"} & set(
                self.tablets[call["who"]]
            ):  # nobody else writes its ids
                self.hold(
                    "nothing is overruled unseen",
                    not call["overruled_writes"],
                    call,
                    "no write can have lost",
                )

    def newcomers(self):
        for call in (call for call in self.of["arrival"] if call["rest"]):
            wanted = MATCHES[call["rule"]][np.array(self.still(call["to"])) % CLASSES].sum()
            self.hold("first comes first", call["wanted"] == wanted, call, f"of {wanted}")
            if call["dropped"] is not None:
                self.hold("drop_first drops first", not call["dropped"], call)
        for call in (call for call in self.of["status"] if "bundle" in call):
            bundle = call["bundle"]
            own = call.get("versions", {}).get(bundle["region"], 0)
            # Offline, a tablet can't tell a restore from a drill, so it must keep its version.
            if 0 < own < LEAST_RESTORED_VERSION <= bundle["low"]:
                is_refused = "another history" in (call["last_error"] or "")
                is_whole = call["complete"] or not call["is_due"]
                self.hold("a bundle seeds", is_refused and is_whole, call, "it follows a restore")
                continue
            has_it = not call["is_due"] or (
                call.get("complete") and call["versions"][bundle["region"]] >= bundle["low"]
            )
            self.hold(
                "a bundle seeds",
                call["st"] == 200 and has_it and not call["last_error"],
                call,
                self.flipped(call["who"]),
            )
        for call in self.of["download"]:
            self.hold("a download resumes", call["bytes"] < 1.15 * call["whole"], call)
        for before, after in zip(
            *(
                [call for call in self.good("sync") if key in call]
                for key in ("before_retrain", "after_retrain")
            ),
            strict=False,
        ):
            if after["epochs"] != before["epochs"]:
                self.hold(
                    "a retrain is cheap",
                    (cost := after["received_bytes"] - before["received_bytes"]) < 1e6,
                    after,
                    cost,
                )

    def access(self):
        for call in (call for call in self.of["secret"] if call["st"] in (200, 401, 403, 404, 410)):
            self.hold("revocation holds at once", (call["st"] == 401) == call["revoked"], call)
        for call in (call for call in self.of["guard"] if call["st"] not in (0, 429, 503)):
            self.hold("keys allow only their part", call["st"] in (401, 403), call)
        revoked = list(self.revocations())
        for first, done, until in revoked:
            name = first["tablet"]
            for call in (
                c
                for c in self.of["sync"]
                if c["who"] == name and done["t1"] < c["t0"] and c["t1"] < until
            ):
                self.hold("a revoked tablet can't sync", call["st"] != 200, call)
            for w in (
                w
                for batch in self.adds
                if batch[0].owner == name
                for w in batch
                if done["t1"] < w.t0 < until
            ):
                self.hold(
                    "a revoked tablet can't sync",
                    w.confirmed > until,
                    done,
                    lambda: self.story(w.uid),
                )
            answers = [
                c
                for c in self.good("status") + self.good("search") + self.of["list"]
                if c["who"] == name and done["t1"] < c["t0"] and c["t1"] < until
            ]
            wiped = (
                min((c["t1"] for c in answers if c.get("wiped") or "wipe_due" in c), default=INF)
                if first["wipe"]
                else INF
            )
            for call in (
                call
                for call in answers
                if call["t1"] >= wiped and ("wipe_due" in call or call["t0"] > wiped)
            ):
                kept = [
                    uid
                    for uid in call.get("hits", ())
                    if uid not in self.writes
                    or self.writes[uid].owner != name
                    or self.writes[uid].told < done["t1"] < self.restored
                ]
                self.hold(
                    "a wipe erases",
                    not kept and not call.get("versions") and call.get("wiped", True),
                    call,
                    kept[:3],
                )
        for call in (call for call in self.good("status") if call["wiped"]):
            self.hold(
                "a wipe erases",
                any(
                    f["wipe"] and f["tablet"] == call["who"] and f["t0"] < call["t1"]
                    for f, _, _ in revoked
                ),
                call,
                "unasked",
            )

    def ends(self):
        for call in self.of["verify"]:
            check = "the store verifies" if call["who"] == "cloud" else "no damage"
            self.hold(
                "an update keeps a backup whole"
                if call["what"] == "an interrupted update"
                else check,
                call["st"] == 200,
                call,
            )
        for call in self.of["command"]:
            self.hold("a restore works", call["st"] == 200, call)
        for call in (
            call
            for call in self.of["feed"]
            if call["reader"] == "stale" and call["st"] in (200, 410)
        ):
            self.hold("a restore works", call["st"] == 410, call, "a cursor from the lost time")
        for call in self.of["logs"]:
            self.hold("no secret is written", not call["secrets"], call)
            self.hold("no process ends unasked", not call["panics"], call, "a panic was logged", 0)
        for call in self.of["broken"]:
            self.hold("the test ran whole", False, call, call["error"][-600:])
        audited = {
            (call["region"], call["reader"]) for call in self.good("feed") if not call["items"]
        }
        self.hold(
            "the test ran whole",
            self.of["logs"]
            and all((r, which) in audited for r in self.regions for which in ("first", "last")),
            self.of["config"][0],
            "it didn't get to its end",
        )

    def report(self):
        for check, promises in CHECKS.items():
            broken = len(self.violations.get(check, ()))
            verdict = (
                f"{broken} BROKEN" if broken else "held" if self.checked[check] else "not tried"
            )
            print(
                f"{check:32} {self.checked[check]:>9} {verdict:12} {' '.join(f'P{n}' for n in promises)}"  # noqa: E501
            )
        calls = Counter(call["op"] for call in self.history if "st" in call)
        print(
            f"\n{sum(map(len, self.adds))} captures; {sum(calls.values())} calls: {dict(calls.most_common())}"  # noqa: E501
        )
        print("faults of nodes:", dict(Counter(fault["what"] for fault in self.of["fault"])))
        events = Counter(
            e["what"]
            for e in self.of["event"]
            if e["who"] in self.tablets and e["what"] not in ("start", "up", "exit")
        )
        events["killed in seeding"] = sum(
            not e["was_up"]
            for e in self.of["event"]
            if e["what"] == "kill" and e["who"] in self.tablets
        )
        events |= {
            "link cuts": sum(c["cuts"] for c in self.of["logs"]),
            "seedings": sum("bundle" in c for c in self.of["status"]),
            "wipes": sum(first["wipe"] for first, _, _ in self.revocations()),
        }
        print("faults of tablets:", dict(events))
        print(
            "eras:",
            {region: len(eras) for region, eras in self.eras.items()},
            "retrains:",
            [c["outcome"] for _, _, c in self.calls("retrain") if c],
        )
        print(
            f"this machine was late for {overlap(self.late, 0, INF):.1f} s, which no wait includes",
            *self.notes,
            sep="\n",
        )
        for event in (event for event in self.of["event"] if event["what"] == "skipped"):
            print("NOT TRIED:", event["who"])
        for check, found in self.violations.items():
            for call, why in found[:: max(1, len(found) // 3)][:3]:
                print(
                    f"\nBROKEN {' '.join(f'P{n}' for n in CHECKS[check])} ({check}): {self.show(call, why)[:1200]}"  # noqa: E501
                )


if __name__ == "__main__":
    checker = Checker(read(sys.argv[1])).run() if len(sys.argv) == 2 else sys.exit(__doc__)
    checker.report()
    sys.exit(bool(checker.violations))
