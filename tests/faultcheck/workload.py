"""The clients. They send uneven traffic, and record every call with its answer. They judge none."""

import base64
import http.client
import itertools
import multiprocessing
import os
import random
import re
import select
import ssl
import subprocess
import tempfile
import threading
import time
import traceback
import zlib
from pathlib import Path
from urllib.parse import quote

import numpy as np
import orjson
from common import (
    FILTERS,
    GROUPINGS,
    GROUPS,
    JUMP,
    KINDS,
    SPAN,
    TEXTS,
    WIDE,
    History,
    base_record,
    crc,
    now,
    payload,
    query,
    seal,
    serial,
    vectors,
)

HOT_KEYS, PER_GROUP, PATIENCE = 10, 50, 75  # a request is given up after PATIENCE seconds
GATES = ("reads", "office", "churn", "tablets")

# Shared by all processes: which gates are closed, which clients are at work, and each tablet's
# newest group.
CLOSED, BUSY, NEWEST = (
    multiprocessing.Array("i", size, lock=False) for size in (len(GATES), 1024, 64)
)
NUMBERS = itertools.count()


def hits(records):
    return {
        "hits": [r["payload"]["w"] for r in records],
        "seals": [seal(r["id"], r["payload"]) for r in records],
    }


class Actor:
    """One thread's connections, random numbers and range of uids."""

    def __init__(self, config, history, gates=()):
        self.config, self.history, self.gates, self.number = config, history, gates, next(NUMBERS)
        self.random = random.Random(f"{config['seed']} {self.number}")
        self.uids = itertools.count((self.number + 10) * SPAN + config["seed"] % 1000 * 1000)
        self.nodes, self.regions, self.tablets = (
            list(config["nodes"]),
            config["regions"],
            config["tablets"],
        )
        self.connections, self.tls = {}, None

    def going(self, pause=0.0):
        """Rests, and then waits until its gates are open."""
        BUSY[self.number] = 0
        time.sleep(
            pause * self.random.uniform(0.5, 1.5) * (self.config["ease"] if pause < 1 else 1)
        )
        while True:
            BUSY[self.number] = 1
            if not any(CLOSED[GATES.index(gate)] for gate in self.gates):
                return True
            BUSY[self.number] = 0
            time.sleep(0.1)

    def skewed(self, n, power=3):
        return int(n * self.random.random() ** power)

    def region(self):
        return self.random.choices(("north", "south", "mid"), (6, 3, 1))[0]

    def send(self, via, method, path, body=None, timeout=PATIENCE, headers=None):
        """One request. Status 0 is no answer."""
        connection, used = self.connections.pop(via, (None, 0))
        if now() - used > 5 and via in self.nodes:
            self.tls = self.tls or ssl.create_default_context(cafile=self.config["ca"])
            connection = http.client.HTTPSConnection(
                "127.0.0.1", self.config["nodes"][via]["port"], context=self.tls
            )
        elif now() - used > 5:
            connection = http.client.HTTPConnection("127.0.0.1", self.tablets[via]["port"])
        elif is_closed(connection):
            connection.close()
        headers = {
            "Authorization": f"Bearer {self.config['key']}",
            "Content-Type": "application/json",
        } | (headers or {})
        body = (
            body
            if body is None or isinstance(body, bytes)
            else orjson.dumps(body, option=orjson.OPT_SERIALIZE_NUMPY)
        )
        try:
            connection.timeout = timeout
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request(
                method, path, body, {name: value for name, value in headers.items() if value}
            )
            reply = connection.getresponse()
            text = reply.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return 0, repr(error).encode(), {}
        self.connections[via] = connection, now()
        return reply.status, text, reply.headers

    def call(
        self, op, via, method, path, body=None, keep=None, timeout=PATIENCE, headers=None, **sent
    ):
        """Makes one request, and records `sent` with whatever `keep` takes from the answer."""
        t0, answer = now(), None
        status, text, replied = self.send(via, method, path, body, timeout, headers)
        sent["t1"] = now()
        if status == 200:
            answer = (
                [orjson.loads(line) for line in text.splitlines()]
                if op == "export"
                else orjson.loads(text)
            )
            sent |= keep(answer) if keep else {}
        else:
            sent |= {
                "error": text[:200].decode(errors="replace"),
                "retry_after": "Retry-After" in replied,
            }
        self.history.write(
            op, "cloud" if via in self.nodes else via, t0, via=via, st=status, **sent
        )
        return status, answer

    def cloud(self, op, *args, insist=False, via=None, **more):
        """Asks any node. To insist is to ask the next after a failure or 6 s, until an answer is
        final."""
        began, at = now(), self.random.randrange(len(self.nodes))
        more = {"timeout": 6, "call": next(self.uids)} | more if insist else more
        for attempt in itertools.count(at):
            self.status, answer = self.call(
                op, via or self.nodes[attempt % len(self.nodes)], *args, **more
            )
            if (
                not insist
                or (self.status not in (0, 202, 429) and self.status < 500)
                or now() > began + 2 * PATIENCE
            ):
                return answer
            time.sleep(0.1 if attempt - at < 3 else 0.4)
        return None

    def once(self, op, path, body, method="POST", keep=dict, **sent):
        """A write that is to take effect once. Some are sent again after they have succeeded."""
        call = next(self.uids)
        headers = {"Idempotency-Key": f"call-{call}"}
        headers |= (
            {"Prefer": "respond-async"}
            if op in ("promote", "rollback", "retrain") and call % 3
            else {}
        )
        answer = self.cloud(
            op, method, path, body, insist=True, keep=keep, headers=headers, call=call, **sent
        )
        if answer is not None and self.random.random() < (0.1 if op == "change" else 0.5):
            self.cloud(
                op, method, path, body, keep=keep, headers=headers, call=call, timeout=3, **sent
            )
        return answer

    def command(self, op, *args, keep=None, timeout=240, **sent):
        """Runs a `cellsync` command, and records it as a call."""
        env = {
            name: value for name, value in os.environ.items() if not name.startswith("CELLSYNC_")
        }
        env |= {
            "CELLSYNC_ADMIN_KEY": self.config["key"],
            "CELLSYNC_CA": self.config["ca"],
            "CELLSYNC_URL": ",".join(
                f"https://localhost:{self.config['nodes'][n]['port']}"
                for n in self.random.sample(self.nodes, len(self.nodes))
            ),
        }
        t0 = now()
        try:
            done = subprocess.run(
                [self.config["binary"], *map(str, args)],
                env=env,
                capture_output=True,
                text=True,
                timeout=timeout,
            )
            status, said = 500 if done.returncode else 200, done.stdout + done.stderr
        except subprocess.TimeoutExpired:
            status, said = 0, "timed out"
        sent |= (
            keep(said)
            if keep and status == 200
            else {"error": said[-400:]}
            if status != 200
            else {}
        )
        self.history.write(
            op, sent.pop("who", "cloud"), t0, via="command", st=status, call=next(self.uids), **sent
        )
        return sent if status == 200 else None

    def records(self, names, groups, field):
        uids = [next(self.uids) for _ in names]
        rows = list(zip(names, uids, groups, vectors(uids), strict=False))
        return (
            [
                {field: name, "vector": vector, "payload": payload(uid, group)}
                for name, uid, group, vector in rows
            ],
            [[name, uid, group, crc(vector)] for name, uid, group, vector in rows],
        )

    # Questions.

    def search(self, tablet, region=None, group=None, kind=None, n=None, **scope):
        """With a group it asks for the whole group, which lies across all cells. Without, for
        the top ten."""
        n, rule = next(self.uids) if n is None else n, None
        if tablet and kind != "own" and self.tablets[tablet].get("large"):
            n = WIDE + SPAN // 10 + n % (SPAN // 10)
        if kind == "filtered" or (group and self.random.random() < 0.3):
            rule = self.random.randrange(len(FILTERS))
        body = {"vector": query(kind, n), "k": 1000 if group else 10, **scope}
        if group or rule is not None:
            body["filter"] = ({"g": group} if group else {}) | (
                {} if rule is None else {"$and": [FILTERS[rule]]}
            )
        if tablet and region:
            body["region"] = region

        def keep(found):
            return (
                found
                | hits(found["hits"])
                | ({} if group else {"scores": [h["score"] for h in found["hits"]]})
            )

        sent = {"rule": rule, "region": region, **scope} | (
            {"group": group} if group else {"query": n, "kind": kind}
        )
        if tablet:
            return self.call("search", tablet, "POST", "/v1/search", body, keep, **sent)[1]
        return self.cloud("search", "POST", f"/v1/regions/{region}/search", body, keep=keep, **sent)

    def ask(self, form, place, body, **sent):
        """One request of docs/queries.md. A place is a tablet's name, a region of the cloud, or
        a list of those."""

        def keep(found):
            found = {name: value for name, value in found.items() if name != "next"}
            rows = found.get("hits", [])
            return (
                found
                | hits(rows)
                | {
                    "scores": [h["score"] for h in rows],
                    "ids": [[h["region"], h["id"]] for h in rows],
                }
            )

        if isinstance(place, list):
            return self.cloud(
                "ask",
                "POST",
                "/v1/search",
                body | {"regions": place},
                keep=keep,
                form=form,
                among=place,
                **sent,
            )
        if place in self.tablets:
            return self.call(
                "ask",
                place,
                "POST",
                "/v1/count" if form == "count" else "/v1/search",
                body,
                keep,
                form=form,
                **sent,
            )[1]
        return self.cloud(
            "ask",
            "POST",
            f"/v1/regions/{place}/search",
            body,
            keep=keep,
            form=form,
            region=place,
            **sent,
        )

    def inquire(self, place, region, group):
        """Asks for a whole group by words, by value, in pages, by `like`, or as a count. The
        fields combine."""
        draws, is_wide = self.random, isinstance(place, list)
        form = draws.choice(
            (
                "whole",
                "groups",
                "page",
                "like",
                "whole" if is_wide or place not in self.tablets else "count",
            )
        )
        sent = {
            "group": group,
            "rule": draws.randrange(len(FILTERS)) if draws.random() < 0.3 else None,
        }
        if form == "like":
            n = (
                draws.randrange(self.regions[region]["records"] + 200)
                if draws.random() < 0.3
                else self.skewed(self.regions[region]["churned"])
            )
            sent |= {"group": f"{region}.c{n % GROUPS}", "like": [region, n]}
        body = {
            "filter": {"g": sent["group"]}
            | ({} if sent["rule"] is None else {"$and": [FILTERS[sent["rule"]]]})
        }
        if form in ("groups", "count") or (form != "whole" and draws.random() < 0.3):
            sent["by"] = body["by" if form == "count" else "group_by"] = draws.choice(GROUPINGS)
        if form == "count":
            return self.ask(form, place, body, **sent)
        if form == "like":
            body["like"] = {"id": f"{region}.b{n}"} | ({"region": region} if is_wide else {})
        elif not is_wide and draws.random() < 0.5:
            sent["text"] = body["text"] = draws.choice(TEXTS)
        else:
            sent["query"] = next(self.uids)
            body["vector"] = query(None, sent["query"])
        if (
            "text" not in body and not is_wide and draws.random() < 0.3
        ):  # beside a vector, words only change the order
            sent["lifted"] = body["text"] = draws.choice(TEXTS)
        if form != "page":
            return self.ask(form, place, body | {"k": 1000}, **sent)
        t0, pages = now(), []
        while len(pages) < 300 and (
            page := self.ask(form, place, body | {"k": (k := draws.choice((3, 10, 40)))}, **sent)
        ):
            pages, body["after"] = [*pages, page], page["next"]
            if len(page["hits"]) < k:
                rows, is_local = (
                    [hit for page in pages for hit in page["hits"]],
                    not is_wide and place in self.tablets,
                )
                sent |= {} if is_local else {"among" if is_wide else "region": place}
                lasting = {
                    r: version
                    for r, version in pages[0]["versions"].items()
                    if all(r in page["versions"] for page in pages)
                }
                return self.history.write(
                    "pages",
                    place if is_local else "cloud",
                    t0,
                    form="pages",
                    **sent,
                    **hits(rows),
                    before=lasting,
                    after=page["versions"],
                    ids=[[h["region"], h["id"]] for h in rows],
                )
            time.sleep(draws.choice((0, 0, 0.2)))
        return None

    def find_code(self, place, uid):
        """Asks for a write's asset code, perhaps with a typo, beside a vector that has nothing
        to do with it."""
        code, at = serial(uid), self.random.randrange(13)
        typed = self.random.choice(
            (
                code,
                code,
                code[:at] + code[at + 1 :],
                code[:at] + code[at + 1] + code[at] + code[at + 2 :],
            )
        )
        self.ask(
            "code",
            place,
            {"vector": query("random", uid), "text": f"oil, {typed}"},
            wanted=uid,
            typo=typed != code,
        )

    def inquiries(self, *names):
        """Of some tablets, or else of the cloud."""
        while self.going(0.06):
            name = self.random.choice(names or [None])
            region = (
                self.random.choice(
                    self.tablets[name]["regions"] + self.tablets[name].get("roams", [])
                )
                if name
                else self.region()
            )
            group = (
                self.tablet_group(name)
                if name and self.random.random() < 0.4
                else self.some_group(region)
            )
            if self.random.random() < 0.1:
                if (found := self.search(name, None if name else region, group)) and found["hits"]:
                    self.find_code(
                        name or region, self.random.choice(found["hits"])["payload"]["w"]
                    )
            else:
                others = self.random.sample(("north", "south", "mid", "calm", "late"), 2)
                self.inquire(
                    name or self.random.choice((region, sorted({region, *others}))), region, group
                )

    def status_of(self, name, **sent):
        return self.call("status", name, "GET", "/v1/status", keep=dict, **sent)[1]

    def walk(self, name, group=None, limit=None, **flags):
        """Pages through a list. It names no version, so the status before and after stands in."""
        rule = self.random.randrange(len(FILTERS)) if group and self.random.random() < 0.3 else None
        body = {"limit": limit or self.random.choice((7, 20, 1000)), **flags}
        body |= (
            {"filter": {"g": group} | ({} if rule is None else {"$and": [FILTERS[rule]]})}
            if group
            else {}
        )
        before, t0, records = self.status_of(name), now(), []
        while before:
            status, page = self.call("page", name, "POST", "/v1/list", body)
            if status != 200:
                return
            if not page["records"]:
                t1 = now()
                if after := self.status_of(name):
                    self.history.write(
                        "list",
                        name,
                        t0,
                        t1=t1,
                        st=200,
                        via=name,
                        group=group,
                        rule=rule,
                        **flags,
                        **hits(records),
                        before=before["versions"],
                        after=after["versions"],
                    )
                return
            records, body["after"] = records + page["records"], page["next"]

    def head(self, region, **more):
        def keep(head):
            return {"version": head["version"], "count": head["count"], "epoch": head["epoch"]}

        return self.cloud("head", "GET", f"/v1/regions/{region}", keep=keep, region=region, **more)

    def some_group(self, region):
        """A group of the back office's, or a recent one of a tablet that writes to the region."""
        mates = [
            name
            for name, t in self.tablets.items()
            if "slot" in t and region in t["regions"][:1] + t.get("roams", [])
        ]
        if self.random.random() < 0.02:
            return f"{region}.imported"
        if not mates or self.random.random() < 0.5:
            return f"{region}.c{self.skewed(GROUPS, 2)}"
        return self.tablet_group(self.random.choice(mates))

    def tablet_group(self, name):
        newest = NEWEST[self.tablets[name]["slot"]]
        return (
            f"{name}.hot"
            if self.random.random() < 0.3
            else f"{name}.{newest - self.skewed(newest + 1, 4)}"
        )

    def heads(self):
        while self.going(0.06):
            self.head(
                self.region()
                if self.random.random() < 0.75
                else self.random.choice(list(self.regions)),
                timeout=1.5,
            )

    def read(self):
        while self.going(0.05):
            region, draw = self.region(), self.random.random()
            if draw < 0.4:
                self.search(None, region, self.some_group(region))
            elif draw < 0.6:
                self.search(None, region, kind=self.random.choice(KINDS))
            else:
                name = self.churned(region)[0]
                self.cloud(
                    "get",
                    "GET",
                    f"/v1/regions/{region}/records/{name}",
                    region=region,
                    id=name,
                    keep=lambda r: hits([r]) | {"crc": crc(r["vector"])},
                )

    # The back office.

    def churned(self, region):
        return base_record(
            region, self.regions[region], self.skewed(self.regions[region]["churned"], 4)
        )

    def change(self, region, upserts=(), deletes=(), patches=(), spoil=False, via=None):
        bodies, sent = self.records([i for i, _ in upserts], [g for _, g in upserts], "id")
        patches = [[name, next(self.uids), group] for name, group in patches]
        body = {
            "upsert": bodies,
            "delete": list(deletes),
            "patch": [{"id": i, "payload": payload(w, g)} for i, w, g in patches],
        }
        if spoil:
            bodies[-1]["vector"] = [1.0, 2.0]
        path, sent = (
            f"/v1/regions/{region}/changes",
            {"region": region, "records": sent, "deletes": list(deletes), "patches": patches},
        )
        if via or spoil:
            return self.cloud(
                "change",
                "POST",
                path,
                body,
                keep=dict,
                via=via,
                call=next(self.uids),
                probe=True,
                bad=spoil,
                **sent,
            )
        return self.once("change", path, body, **sent)

    def churn(self):
        while self.going(0.25):
            region, draw = self.region(), self.random.random()
            rows = sorted({self.churned(region) for _ in range(self.random.randint(1, 8))})
            if draw < 0.2:
                self.change(region, [(f"{region}.p{next(self.uids)}", "probe")], patches=rows[:1])
            elif draw < 0.23:
                self.change(region, rows, spoil=True)
            else:
                gone = [row for row in rows if self.random.random() < 0.3]
                self.change(
                    region, [row for row in rows if row not in gone], [name for name, _ in gone]
                )

    def probe(self, region, node):
        """Writes two new ids through one node, never twice. Its gaps are the region's stalls."""
        while self.going(0.4):
            self.change(
                region, [(f"{region}.p{next(self.uids)}", "probe") for _ in range(2)], via=node
            )

    def load(self, region, ids, groups, uids, *flags, **sent):
        with tempfile.TemporaryDirectory(dir=self.config["disk"]) as scratch:
            matrix = np.lib.format.open_memmap(
                f"{scratch}/v.npy", "w+", np.float32, (len(ids), vectors([0]).shape[1])
            )
            for at in range(0, len(ids), 20_000):
                matrix[at : at + 20_000] = vectors(uids[at : at + 20_000])
            kept = sent.pop("kept", len(ids))
            records = [
                [*row, crc(vector)]
                for *row, vector in zip(ids[:kept], uids, groups, matrix, strict=False)
            ]
            Path(scratch, "ids").write_text("\n".join(["id", *ids]))
            Path(scratch, "payloads").write_bytes(
                b"\n".join(orjson.dumps(payload(*pair)) for pair in zip(uids, groups, strict=False))
            )
            return self.command(
                "import",
                "import",
                "--region",
                region,
                f"{scratch}/v.npy",
                "--ids",
                f"{scratch}/ids",
                "--payloads",
                f"{scratch}/payloads",
                *flags,
                region=region,
                records=records,
                **sent,
                keep=lambda said: {"version": int(re.search(r"at version (\d+)", said)[1])},
            )

    def import_some(self, region, count, bad=False):
        """Overwrites one group. A bad import names an id that is taken, without --overwrite."""
        ids = [f"{region}.i{n}" for n in range(count)] + [
            f"{region}.b{self.regions[region]['records'] - 1}"
        ] * bad
        uids = [next(self.uids) for _ in ids]
        self.load(
            region,
            ids,
            [f"{region}.imported"] * len(ids),
            uids,
            *["--overwrite"] * (not bad),
            bad=bad,
        )

    def imports(self):
        while self.going(9):
            self.import_some(
                self.region(), self.random.choice((40, 200)), self.random.random() < 0.25
            )

    def rollbacks(self, region):
        """Goes back a few seconds, often to before the last rollback."""
        seen = []
        while self.going(3):
            version = self.head(region, insist=True)["version"]
            seen = [v for v in seen[-6:] if (v > JUMP) == (version > JUMP)]
            if seen and self.random.random() < 0.2:
                target = self.random.choice(seen)
                self.once(
                    "rollback",
                    f"/v1/regions/{region}/rollback",
                    {"version": target},
                    region=region,
                    target=target,
                )
            seen.append(version)

    def trickle(self, region, pause):
        """Deletes one record now and then, in a region that is otherwise still."""
        self.going()
        time.sleep(11)
        for n in itertools.cycle(range(self.regions[region]["churned"])):
            self.change(region, deletes=[base_record(region, self.regions[region], n)[0]])
            self.going(pause)

    def page(self, region, reader, after, at, skip=0, limit=2000, **more):
        def keep(page):
            return {
                "items": [
                    [
                        c["payload"]["w"],
                        seal(c["id"], c["payload"]),
                        zlib.crc32(base64.b64decode(c["vector"])),
                    ]
                    for c in page["captures"]
                ]
            }

        path = f"/v1/regions/{region}/captures?limit={limit}&encoding=base64&skip={skip}"
        path += f"&after={quote(after, safe='')}" if after else ""
        return self.cloud(
            "feed", "GET", path, keep=keep, region=region, reader=reader, at=at + skip, **more
        )

    def follow(self, region):
        """Reads the feed from any node, deletes and promotes captures by their keys, and
        acknowledges."""
        after, position, promoted = None, 0, []
        while self.going(0.25):
            if position and self.random.random() < 0.05:
                self.page(region, "skip", None, 0, self.random.randrange(position + 3), 20)
            page = self.page(region, "live", after, position)
            if self.status == 410:  # the store has gone back to a backup
                after, position, promoted = None, 0, []
            if not page:
                continue
            after, position = page["next"], position + len(page["captures"])
            keyed = [
                (c["id"].split("/")[1][0], c["id"], c["payload"]["w"]) for c in page["captures"]
            ]
            wanted = {
                id_: uid
                for letter, id_, uid in keyed
                if letter in "ph" and self.regions[region]["captures"] == "hold"
            }
            if wanted:
                done = self.once(
                    "promote",
                    f"/v1/regions/{region}/promote",
                    {"ids": list(wanted), "cursor": after},
                    region=region,
                    wanted=wanted,
                )
                promoted += [id_ for id_ in (done or {}).get("promoted", ()) if "/p" in id_]
            deletes = {id_ for letter, id_, _ in keyed if letter == "d"}
            deletes |= (
                {promoted.pop(self.skewed(len(promoted)))}
                if promoted and self.random.random() < 0.2
                else set()
            )
            if deletes:
                self.change(region, deletes=sorted(deletes))
            if self.random.random() < 0.1:
                self.cloud(
                    "ack",
                    "POST",
                    f"/v1/regions/{region}/captures/ack",
                    {"cursor": after},
                    region=region,
                )

    def enrol(self, names):
        devices = [
            {"name": name, "replace": True}
            | {f: self.tablets[name][f] for f in ("regions", "first") if f in self.tablets[name]}
            for name in names
        ]
        return self.once("enrol", "/v1/devices", {"devices": devices}, keep=None, names=names)[
            "tokens"
        ]

    def roam(self, name):
        for region in itertools.cycle(self.tablets[name]["roams"]):
            self.going(14)
            self.reassign(
                name,
                region,
                **self.random.choice(
                    ({}, {}, {"drop_first": True}, {"first": self.random.choice(FILTERS)})
                ),
            )

    def reassign(self, name, region, **how):
        body = {"regions": [region], **how}
        self.cloud(
            "reassign",
            "PUT",
            f"/v1/devices/{name}",
            body,
            insist=True,
            timeout=PATIENCE,
            tablet=name,
            to=region,
            how=list(how),
        )

    def secrets(self):
        """Makes a token or a key, shows it to every node, ends it, and shows it again, also much
        later."""
        ended = []
        while self.going(1):
            name, use = f"spare{next(self.uids)}", f"/sync/v1/regions/calm/packs/{'0' * 32}"
            enrolment = {"devices": [{"name": name, "regions": ["calm"], "replace": True}]}
            if (draw := self.random.random()) < 0.6:
                secret = (self.once("make", "/v1/devices", enrolment, keep=None) or {}).get(
                    "tokens", [None]
                )[0]
                end = (
                    ("DELETE", f"/v1/devices/{name}")
                    if draw < 0.3
                    else ("POST", "/v1/devices", enrolment)
                )
                guards = [
                    ("GET", "/v1/regions/calm/export", None),
                    ("GET", use.replace("calm", "north"), None),
                ]
            else:
                made = self.once("make", "/v1/keys", {"role": "read_only"}, keep=None) or {}
                secret, use, end = (
                    made.get("key"),
                    "/v1/collection",
                    ("DELETE", f"/v1/keys/{made.get('id')}"),
                )
                guards = [
                    ("POST", "/v1/regions/calm/changes", {"delete": ["none"]}),
                    ("POST", "/v1/keys", {"role": "admin"}),
                ]
            if not secret:
                continue
            bearer = {"Authorization": f"Bearer {secret}"}
            for method, path, body in guards:
                self.cloud("guard", method, path, body, headers=bearer, timeout=2, asked=path)
            self.cloud("guard", "GET", use, headers={"Authorization": ""}, timeout=2, asked=use)
            for node in self.nodes:
                self.call("secret", node, "GET", use, headers=bearer, timeout=2, revoked=False)
            if self.cloud("end", *end, insist=True) is not None:
                ended.append((use, bearer))
                for node, (use, bearer) in itertools.product(
                    self.nodes, (ended[-1], ended[-1 - self.skewed(len(ended))])
                ):
                    self.call("secret", node, "GET", use, headers=bearer, timeout=2, revoked=True)
            self.cloud(
                "bad",
                *self.random.choice(
                    [
                        ("DELETE", "/v1/regions/north"),
                        ("GET", "/v1/regions/north/captures?limit=10001"),
                        ("POST", "/v1/regions/north/changes", {"remove": []}),
                        ("POST", "/v1/regions/nowhere/changes", {"delete": ["a"]}),
                        (
                            "POST",
                            "/v1/regions/north/search",
                            {"vector": vectors([0])[0], "k": 1001},
                        ),
                    ]
                ),
                timeout=2,
            )

    # A tablet's app.

    def local(self, op, name, body, again, **sent):
        call, began = next(self.uids), now()
        while True:
            status, _ = self.call(op, name, "POST", f"/v1/{op}", body, call=call, **sent)
            if status or not again or now() > began + PATIENCE:
                time.sleep(0.3 * (status != 200))
                return status == 200
            time.sleep(0.2)

    def add(self, name, keys, group, again=False, look=True):
        bodies, sent = self.records(keys, [group] * len(keys), "key")
        if not self.local("add", name, {"records": bodies}, again, records=sent):
            return None
        key, uid, _, _ = self.random.choice(sent)
        if look:
            self.search(name, kind="own", n=uid)
        if look and self.random.random() < 0.3:
            self.call(
                "own",
                name,
                "GET",
                f"/v1/records/{quote(f'{name}/{key}', safe='')}",
                uid=uid,
                keep=lambda r: hits([r]) | {"crc": crc(r.get("vector", []))},
            )
        return bodies

    def capture(self, name):
        """A key's first letter is its fate: hot, deleted or promoted by the back office, deleted
        here, or kept."""
        tablet, count, mine, kept = self.tablets[name], 0, [], []
        holds = not {"roams", "ages", "wiped"} & set(
            tablet
        )  # a retry is safe while the tablet holds the capture
        while self.going(tablet["pause"]):
            draw, group = self.random.random(), f"{name}.{count // PER_GROUP}"
            NEWEST[tablet["slot"]] = count // PER_GROUP
            draw = 1 if "only_adds" in tablet else draw
            if draw < 0.25:
                key = f"hot{self.skewed(HOT_KEYS)}"
                if (
                    self.local(
                        "delete", name, {"ids": [f"{name}/{key}"]}, True, ids=[f"{name}/{key}"]
                    )
                    and self.random.random() < 0.8
                ):
                    self.add(name, [key], f"{name}.hot")
            elif draw < 0.37 and mine:
                ids = [f"{name}/{mine.pop(-1 - self.skewed(len(mine)))}"]
                self.local("delete", name, {"ids": ids}, True, ids=ids)
            elif draw < 0.42 and kept and holds:
                old, same = kept[-1 - self.skewed(len(kept))], self.random.random() < 0.5
                new = self.records([f"k{next(self.uids)}", old["key"]], [group] * 2, "key")
                self.call(
                    "readd",
                    name,
                    "POST",
                    "/v1/add",
                    {"records": [old] if same else new[0]},
                    same=same,
                    records=[] if same else new[1],
                )
            elif draw < 0.43:
                self.call(
                    "guard", name, "POST", "/v1/delete", {"ids": ["north.b0"]}, asked="another's id"
                )
                self.call(
                    "guard",
                    name,
                    "GET",
                    "/v1/status",
                    headers={"Authorization": ""},
                    asked="no key",
                )
            else:
                letter = "k" if "only_adds" in tablet else self.random.choice("dppmmkkk")
                keys = [
                    f"{letter}{next(self.uids)}" for _ in range(self.random.choice((1, 1, 1, 2, 5)))
                ]
                count += len(keys)
                added = self.add(name, keys, group, holds and letter in "mk" and draw < 0.8)
                mine += keys if letter in "pm" else []
                kept += added if added and letter == "k" else []
            if tablet.get("steady"):  # how long until the cloud has it
                if (
                    self.regions[tablet["regions"][0]]["captures"] == "hold"
                ):  # a lone held add may wait, but a delete takes it along
                    self.local(
                        "delete", name, {"ids": [f"{name}/none"]}, True, ids=[f"{name}/none"]
                    )
                t0 = now()
                while (
                    (status := self.status_of(name))
                    and status["pending"]
                    and now() < t0 + 2 * PATIENCE
                ):
                    time.sleep(0.1)
                self.history.write("confirmation", name, t0)

    def lone(self, name):
        """Adds one held capture at a time, which may wait for a round."""
        while self.going(1):
            if self.add(name, [f"k{next(self.uids)}"], f"{name}.0"):
                t0 = now()
                while (
                    not CLOSED[GATES.index("tablets")]
                    and (self.status_of(name) or {}).get("pending")
                    and now() < t0 + PATIENCE
                ):
                    time.sleep(0.5)
                self.history.write("round", name, t0)

    def bulk(self, name):
        while self.going(8):
            self.add(
                name,
                [f"k{next(self.uids)}" for _ in range(300)],
                "bulk",
                self.random.random() < 0.5,
            )

    def look(self, name):
        tablet = self.tablets[name]
        while self.going(0.07):
            draw, region = (
                self.random.random(),
                self.random.choice(tablet["regions"] + tablet.get("roams", [])),
            )
            own = "slot" in tablet and self.random.random() < 0.4
            group = self.tablet_group(name) if own else self.some_group(region)
            if draw < 0.25:
                again = None if "slot" in tablet else SPAN * 9 + self.random.randrange(8)
                self.search(name, kind=self.random.choice(KINDS), n=again if draw < 0.1 else None)
            elif draw < 0.35:
                self.walk(name, group, **{"own_captures": True} if own and draw < 0.28 else {})
            elif draw < 0.38 and own:
                self.walk(name, group, pending=True)
            elif draw < 0.45 and "roams" not in tablet:
                self.search(name, region, group)
            elif draw < 0.65:
                self.status_of(name)
            else:
                self.search(
                    name, group=group, **{"own_captures": True} if own and draw < 0.7 else {}
                )

    def sync(self, name, seconds=40, **sent):
        return self.call(
            "sync",
            name,
            "POST",
            "/v1/sync",
            {"timeout_s": seconds},
            dict,
            seconds + 30,
            seconds=seconds,
            **sent,
        )[1]

    def syncs(self, name):
        while self.going(1):
            self.sync(name, self.random.choice((0.2, 40, 40, 40)))

    # Once the faults have healed.

    def drain(self, name, audit):
        """A tablet that syncs by itself must get there unasked."""
        began, regions = now(), self.tablets[name]["regions"]
        if "--manual-sync" not in self.tablets[name].get("flags", ()):
            while (status := self.status_of(name)) and now() < began + PATIENCE + 15:
                heads = {
                    r: self.head(r, insist=True)["version"] for r in status["regions"] or regions
                }
                if caught_up := not status["pending"] and all(
                    status["versions"].get(r, -1) >= v for r, v in heads.items()
                ):
                    break
                time.sleep(0.5)
            self.history.write(
                "unasked",
                name,
                began,
                caught_up=bool(status and caught_up),
                status=status,
                audit=audit,
            )
        self.sync(name, 60)

    def audit_region(self, region, audit):
        after, position = None, 0
        while (
            page := self.page(
                region, audit, after, position, limit=5000, insist=True, timeout=PATIENCE
            )
        ) and page["captures"]:
            after, position = page["next"], position + len(page["captures"])
        if self.regions[region]["records"] < 50_000:
            self.export(region, audit=audit)
        return after

    def export(self, region, **sent):
        self.cloud(
            "export",
            "GET",
            f"/v1/regions/{region}/export",
            region=region,
            **sent,
            keep=lambda rows: hits(rows) | {"crcs": [crc(r["vector"]) for r in rows]},
        )

    def exports(self):
        while self.going(25):
            self.export(self.random.choice(("north", "south")))

    def audit_tablet(self, name, audit):
        if status := self.sync(name, 60, audit=audit):
            newest = NEWEST[self.tablets[name]["slot"]] if "slot" in self.tablets[name] else -1
            groups = [f"{name}.{n}" for n in ("hot", *range(newest + 1))]
            for group in groups + [
                f"{region}.c{n}" for region in status["versions"] for n in range(0, GROUPS, 3)
            ]:
                self.search(name, group=group)

    def audit_log(self):
        after, t0, entries = "", now(), []
        while page := self.cloud(
            "page", "GET", f"/v1/audit?limit=10000{after}", insist=True, timeout=PATIENCE
        ):
            if not page["entries"]:
                return self.history.write(
                    "audit",
                    "cloud",
                    t0,
                    st=200,
                    entries=[[e["action"], e["region"]] for e in entries],
                )
            after, entries = f"&after={quote(page['next'], safe='')}", entries + page["entries"]
        return None


def is_closed(connection):
    """Whether the other end has closed an idle connection, as by dying."""
    poll = select.poll()
    return bool(connection.sock) and (
        poll.register(connection.sock, select.POLLRDHUP) or bool(poll.poll(0))
    )


def guarded(history, job, *args):
    try:
        return job(*args)
    except Exception:
        history.write("broken", "test", error=traceback.format_exc())


class Clients:
    """Runs each team of endless jobs in a process, and each job in a thread. They start behind
    closed gates."""

    def __init__(self, config, logs):
        CLOSED[:] = [1] * len(GATES)
        office = [
            ("imports",),
            ("secrets",),
            ("trickle", "calm", 7),
            ("trickle", "quiet", 3),
            ("roam", "t2"),
        ]
        office += [
            (job, region) for job in ("follow", "rollbacks") for region in ("north", "south")
        ] + [("rollbacks", "mid")]
        office += [
            ("probe", region, node) for region in ("north", "south") for node in config["nodes"]
        ]
        apps = [
            (("tablets",), job, name)
            for name, tablet in config["tablets"].items()
            for job in tablet.get("jobs", ())
        ]
        teams = [
            [(("office",), *job) for job in office] + [(("office", "churn"), "churn")] * 3,
            apps[::2],
            apps[1::2],
            [(("reads",), job) for job in ("heads", "heads", "read", "read")],
            [(("office",), "exports")],
            [(("reads",), "inquiries")]
            + [
                (("tablets",), "inquiries", *names)
                for names in (("t0", "t7", "t1"), ("t2", "t3", "t4", "t5", "t6"))
            ],
        ]
        self.actors, self.processes = [], []
        for number, team in enumerate(teams):
            history = History(logs, f"clients{number}")
            actors = [Actor(config, history, gates) for gates, *_ in team]
            self.actors += actors

            def run(history=history, actors=actors, team=team):
                parent = os.getppid()
                for actor, (_, job, *args) in zip(actors, team, strict=False):
                    threading.Thread(
                        target=self.work, args=(history, actor, job, args), daemon=True
                    ).start()
                while os.getppid() == parent:
                    time.sleep(1)

            self.processes.append(
                multiprocessing.get_context("fork").Process(target=run, daemon=True)
            )
            self.processes[-1].start()

    @staticmethod
    def work(history, actor, job, args):
        guarded(history, getattr(actor, job), *args)
        BUSY[actor.number] = 0

    def open(self, *gates):
        for gate in gates:
            CLOSED[GATES.index(gate)] = 0

    def close(self, *gates):
        """Returns once no client behind these gates is at work."""
        for gate in gates:
            CLOSED[GATES.index(gate)] = 1
        deadline = now() + 3 * PATIENCE
        while (
            any(BUSY[actor.number] for actor in self.actors if set(gates) & set(actor.gates))
            and now() < deadline
        ):
            time.sleep(0.05)
