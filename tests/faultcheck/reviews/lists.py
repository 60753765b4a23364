"""Asks for the same lists and counts in three ways, over odd payloads that are patched, deleted and
rolled back: of a node with a replica, of a node that has none and so reads the store, and of a
tablet. They must agree.

    python3 lists.py [SEED]

It also deletes by filter with the command, in several batches. DOCTOR=1 falsifies one answer of
each kind.
"""

import json
import os
import random
import re
import shutil
import sys
import time
from collections import Counter

from bucket import attempt, node_on, staged, vectors
from rig import Refused

dice, COUNT = random.Random((sys.argv[1:2] and sys.argv[1]) or 0), 24_000
VALUES = [
    r"1",
    r"1.0",
    r"1e0",
    r"10e-1",
    r"100",
    r"1e2",
    r"0",
    r"-0",
    r"-0.0",
    r"0.1",
    r"0.10",
    r"1E-1",
    r"9007199254740993",
    r"9007199254740992",
    r"9007199254740992.0",
    r"123456789012345678901234567890",
    r"123456789012345678901234567891",
    r"1e30",
    r"-1",
    r"true",
    r"false",
    r"null",
    r'"1"',
    r'"a"',
    r'"\u0061"',
    r'"A"',
    r'""',
    r'"é"',
    r'"e\u0301"',
    r'"\ud83d\ude00"',
    r'"a\u0000b"',
    r'"a/b"',
    r'"a\/b"',
    r'"2025-03-15"',
    r'"2025-03-15T08:00Z"',
    r'"2025-03-15T08:00:00.000Z"',
    r'"2025-03-15T10:00:00+02:00"',
    r'"2025-03-15T08:00"',
    r'"2025-03-15T10:00"',
    r'"2025-03-15T08:00:00.000000001Z"',
    r'"2025-03-15T23:59:60Z"',
    r'"2025-03-16T01:00+05:30"',
    r'"oil_leak"',
    r'"Oil-Leak"',
]
VALUES += ['"' + "x" * n + end + '"' for n in (20, 40, 300) for end in "ab"]
NAMES = ["a", "b", "c", "a.b", "\\u0061"]


def value(depth=0):
    kind = dice.random() + depth / 6
    if kind < 0.15:
        return "[" + ",".join(value(depth + 1) for _ in range(dice.randrange(4))) + "]"
    return thing(depth + 1) if kind < 0.35 else dice.choice(VALUES)


def thing(depth=0):
    names = dice.sample(NAMES, dice.randrange(4)) + [f"rare{dice.randrange(900)}"] * (depth == 0)
    return "{" + ",".join(f'"{name}":{value(depth)}' for name in names) + "}"


def clause(depth=0):
    kind, field = (
        dice.randrange(9 - 3 * (depth > 1)),
        dice.choice(["a", "b", "c", "a.b", "b.c", "a.a.b", f"rare{dice.randrange(900)}"]),
    )
    text = dice.choice([it for it in VALUES if it[0] == '"'])
    bound = dice.choice([it for it in VALUES if it[0] not in "tfn"])
    forms = [
        dice.choice(VALUES),
        dice.choice(VALUES),
        "[" + ",".join(dice.sample(VALUES, 3)) + "]",
        f'{{"prefix":{text}}}',
    ]
    forms += [f'{{"{dice.choice(("gt", "gte", "lt", "lte"))}":{bound}}}', f'{{"match":{text}}}']
    if kind < 6:
        return f'{{"{field}":{forms[kind]}}}'
    return (
        f'{{"$not":{clause(depth + 1)}}}'
        if kind == 6
        else f'{{"{"$or" if kind == 7 else "$and"}":[{clause(depth + 1)},{clause(depth + 1)}]}}'
    )


def main(rig, _):
    scanning, indexed = node_on(rig, rig.dir / "one"), node_on(rig, rig.dir / "two")
    shutil.rmtree(rig.dir / "node0/regions/search", ignore_errors=True)
    (rig.dir / "node0/regions/search").touch()  # so it can make no replica
    rows, counts, broken = vectors(COUNT, 8).tolist(), Counter(), Counter()

    def write(body):
        return [
            it.call("POST", "/v1/regions/r/changes", body.encode())["version"]
            for it in (scanning, indexed)
        ]

    for first in range(0, COUNT, 4000):
        lines = [
            f'{{"id":"{n}","vector":{rows[n]},"payload":{thing()}}}'
            for n in range(first, first + 4000)
        ]
        write('{"upsert":[' + ",".join(lines) + "]}")
    tablet = rig.tablet("t", indexed.url)

    def ask(server, route, body):
        path = f"/v1/{route}" if server is tablet else f"/v1/regions/r/{route}"
        try:
            return server.call("POST", path, body.encode())
        except Refused as refusal:
            return {"refused": refusal.status}

    def listed(server, filter):
        ids, after = [], "null"
        while (
            page := ask(server, "list", f'{{"filter":{filter},"limit":7000,"after":{after}}}')
        ).get("records"):
            ids += [it["id"] for it in page["records"]]
            if not page["next"]:
                break
            after = json.dumps(page["next"])
        return sorted(ids)

    def hold(name, answers, what):
        counts[name] += 1
        if os.environ.get("DOCTOR") and counts[name] == 1:
            answers = [*answers, None]
        if any(it != answers[0] for it in answers):
            broken[name] += 1
            broken[name] < 4 and print(name, what, *(str(it)[:700] for it in answers), sep="\n    ")

    live = list(range(COUNT))
    for _round in range(4):
        tablet.sync(), ask(indexed, "count", "{}"), time.sleep(2)
        for _ in range(60):
            filter, by = clause(), json.dumps(dice.choice([None, "a", "b", "a.b", "c.a"]))
            answers = [
                ask(it, "count", f'{{"filter":{filter},"by":{by}}}')
                for it in (scanning, indexed, tablet)
            ]
            shown = [
                (
                    it.get("refused"),
                    it.get("count"),
                    [
                        (g["value"], type(g["value"]) is bool, g["count"])
                        for g in it.get("groups", ())
                    ],
                )
                for it in answers
            ]
            hold("counts agree", shown, (filter, by))
            lists = [listed(it, filter) for it in (scanning, indexed, tablet)]
            hold("lists agree", lists, filter)
            hold(
                "a count is its list's length", [len(lists[0]), answers[0].get("count", 0)], filter
            )
        before = write(
            '{"patch":['
            + ",".join(f'{{"id":"{n}","payload":{thing()}}}' for n in dice.sample(live, 900))
            + "]}"
        )
        filter, everything = '{"$not":{"a":{"gte":1}}}', listed(indexed, "{}")
        doomed = listed(indexed, filter)
        for node, _version in zip((scanning, indexed), before, strict=True):
            _, said = attempt(
                rig, "delete", "--region", "r", "--filter", filter, "--yes", CELLSYNC_URL=node.url
            )
            hold(
                "delete says how many",
                [len(doomed), int(re.search(r"deleted (\d+)", said)[1])],
                said,
            )
            hold(
                "delete removes what matched",
                [listed(node, "{}"), sorted(set(everything) - set(doomed))],
                said,
            )
            undo = int(re.search(r"version (\d+) has them", said)[1])
            node.call("POST", "/v1/regions/r/rollback", {"version": undo})
            hold("the named version has them", [listed(node, "{}"), everything], said)
    assert (rig.dir / "node0/regions/search").is_file()
    assert any((rig.dir / "node1/regions/search").iterdir())
    for name, count in counts.items():
        print("BROKEN" if broken[name] else "held  ", name, count, broken[name] or "")
    return bool(broken)


staged(main)
