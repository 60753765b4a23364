"""Three nodes' store refuses writes for a while, as a frozen bucket, a full one, a folder that is
mounted read-only and a full folder do. usage: read_only.py [KIND...], under `unshare -m`, with
tests/faults/lib on PYTHONPATH

Reads and downloads must go on, also through a restarted node, and no write may be lost or doubled.
"""

import contextlib
import subprocess
import sys
import time
from collections import Counter

from bucket import attempt, error, node_on, staged, vectors
from rig import Refused

KINDS = ("frozen_bucket", "full_bucket", "read_only_folder", "full_folder")
BASE, BROKEN = vectors(3000), []
LATE = {"id": "late", "vector": BASE[0]}


def outcome(call):
    try:
        return call()
    except (Refused, RuntimeError) as refusal:
        return f"refused: {refusal}"


@contextlib.contextmanager
def refusing(kind, bucket, folder):
    if kind.endswith("bucket"):
        refusal = error(403, "AccessDenied") if "frozen" in kind else error(507, "StorageFull")
        bucket.hook = lambda call: None if call.method in ("GET", "HEAD") else refusal
        yield
        bucket.hook = lambda call: None
    elif kind == "read_only_folder":
        while subprocess.run(["mount", "-o", "remount,ro", folder], capture_output=True).returncode:
            time.sleep(0.01)  # a node had a file open
        yield
        subprocess.run(["mount", "-o", "remount,rw", folder], check=True)
    else:
        with (folder / "filler").open("wb", buffering=0) as filler, contextlib.suppress(OSError):
            while filler.write(bytes(4096)):
                pass
        yield
        (folder / "filler").unlink()


def play(rig, bucket, kind, folder):
    def hold(what, call, wanted):
        began, got = time.monotonic(), outcome(call)
        if not (wanted(got) if callable(wanted) else got == wanted):
            BROKEN.append(what)
            took = time.monotonic() - began
            print(f"BROKEN {kind}, {what}, in {took:.0f} s: {str(got)[:400]}", flush=True)

    def is_refused(got):
        return str(got).startswith(("refused: 503", "refused: 429", "refused: 0"))

    def has(tablet):
        status = outcome(lambda: tablet.sync(20))
        ids = {r["id"] for r in tablet.call("POST", "/v1/list", {"limit": 10_000})["records"]}
        return {id_ for id_ in ids if "/" not in id_} == records or status

    root = f"s3://{kind.replace('_', '-')}" if kind.endswith("bucket") else folder
    nodes = [node_on(rig, f"{root}/records", "--files", f"{root}/files") for _ in range(3)]
    rig.env["CELLSYNC_URL"] = urls = ",".join(node.url for node in nodes)
    rig.load("r", BASE), nodes[0].call("PUT", "/v1/regions/r", {"captures": "hold"})
    online = rig.tablet(f"{kind}-online", urls, flags=())
    away, writer, new = (rig.tablet(f"{kind}-{name}", urls) for name in ("away", "writer", "new"))
    [tablet.sync() for tablet in (online, away, writer)]
    captures = online.add(vectors(3, seed=1))
    online.sync()
    file = nodes[0].call("POST", "/v1/regions/r/files", b"a manual")["name"]
    nodes[1].delete("r", [str(n) for n in range(10)])
    records = {str(n) for n in range(10, len(BASE))}
    hold("the count", lambda: nodes[2].call("POST", "/v1/regions/r/count", {})["count"], 2990)

    with refusing(kind, bucket, folder):
        captures += online.add(vectors(3, seed=2)) + writer.add(vectors(3, seed=3))
        photo = online.call("POST", "/v1/files", b"a photo")["name"]
        time.sleep(5)
        hold("a write", lambda: nodes[0].change("r", 20, upsert=[LATE]), is_refused)
        for restarted in ("", ", after a restart"):
            if restarted:
                hold("a restart", lambda: [node.restart() for node in nodes], [None] * 3)
                time.sleep(3)
            for node in nodes:
                for route, body, field, wanted in (
                    ("count", {}, "count", 2990),
                    ("list", {"limit": 10_000}, "records", 2990),
                    ("search", {"vector": BASE[20]}, "hits", 10),
                    ("captures/lookup", {"ids": captures[:3]}, "ids", 3),
                    ("captures", None, "captures", 3),
                    ("conflicts", None, "conflicts", 0),
                    ("files", None, "files", 1),
                ):
                    how = "GET" if body is None else "POST", f"/v1/regions/r/{route}", body
                    hold(
                        route + restarted,
                        lambda: node.call(*how, timeout=20)[field],
                        lambda got: wanted == (len(got) if isinstance(got, list) else got),
                    )
                hold("health" + restarted, lambda: bool(node.call("GET", "/healthz")), True)
            for command in (
                ("export", "--region", "r", rig.dir / f"{kind}{len(restarted)}.jsonl"),
                ("bundle", "--region", "r", rig.dir / f"{kind}{len(restarted)}.bundle"),
                ("backup", "--store", f"{root}/records", rig.dir / f"{kind}{len(restarted)}"),
                ("status",),
            ):
                hold(
                    command[0] + restarted,
                    lambda: attempt(rig, *command, limit_s=40),
                    lambda got: got[0] == 0,
                )
            for tablet in (new,) if restarted else (away, writer):
                hold(f"the download of {tablet.log.stem}", lambda: has(tablet), True)
        away.call("POST", "/v1/files/want", {"names": [file]})
        outcome(lambda: away.call("POST", "/v1/sync", {"files": True, "timeout_s": 20}))
        hold("a wanted file", lambda: away.call("GET", f"/v1/files/{file}"), "a manual")
        hold("pending", lambda: [online.status()[f] for f in ("pending", "pending_files")], [3, 1])

    for tablet in (online, writer):
        body = {"files": True, "timeout_s": 90}
        hold("a sync afterwards", lambda: tablet.call("POST", "/v1/sync", body)["pending"], 0)
    hold("the feed", lambda: Counter(id_ for id_, _ in nodes[0].feed("r")), Counter(captures))
    hold("the photo", lambda: nodes[0].call("GET", f"/v1/regions/r/files/{photo}"), "a photo")
    hold("a write afterwards", lambda: bool(nodes[1].change("r", upsert=[LATE])), True)
    records.add("late")
    hold("the last version", lambda: has(new), True)
    hold("verify", lambda: attempt(rig, "verify", "--store", f"{root}/records")[0], 0)
    [server.kill() for server in rig.servers]


def main(rig, bucket):
    for kind in sys.argv[1:] or KINDS:
        (folder := rig.dir / kind).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "store", folder], check=True)
        folder.chmod(0o700)
        try:
            play(rig, bucket, kind, folder)
        finally:
            subprocess.run(["umount", "-l", folder])
    print(f"{len(BROKEN)} broken")
    return bool(BROKEN)


staged(main)
