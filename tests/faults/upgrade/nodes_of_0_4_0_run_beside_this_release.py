"""Revocations, deletes, rollbacks and restores hold in a cloud that is half upgraded from 0.4.0.

A node of 0.4.0 takes any other release for 0.3.0, and then revokes, enrols and imports otherwise.
Each case makes its calls through one release, checks them through both, and then swaps the two.
It needs CELLSYNC_0_4_0_BIN.
"""

import json
import os
import shutil
import subprocess
import time
import urllib.request

import numpy as np
from bucket import vectors
from rig import Node, binary, run_cases, status_of

OLD, NEW = os.environ["CELLSYNC_0_4_0_BIN"], binary()


def start(rig, program):
    name = f"node{len(rig.servers)}"
    args = ["cloud", "--store", rig.dir / "store", "--cache", rig.dir / name]
    node = Node(args, dict(rig.env), rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / f"{name}.log")
    node.args[0] = program
    rig.servers.append(node)
    node.start()
    return node


def await_each_other(nodes):
    deadline = time.monotonic() + 30
    for node in nodes:
        while not {it.url for it in nodes} <= {it["url"] for it in status(node)["nodes"]}:
            assert time.monotonic() < deadline, "the nodes don't see each other"
            time.sleep(0.1)


def status(node):
    return node.call("GET", "/v1/status")


def both_ways(case):
    """Gives a case the node that acts, and the other one, on a store that 0.4.0 has begun."""

    def through(release):
        def run(rig):
            old = start(rig, OLD)
            old.upsert("r", ["a", "b"], vectors(2))
            nodes = [old, start(rig, NEW)]
            rig.env["CELLSYNC_URL"] = old.url
            await_each_other(nodes)
            case(rig, *(nodes if release == "0_4_0" else reversed(nodes)))

        run.__name__ = f"{case.__name__}_through_{release}"
        return run

    return [through("0_4_0"), through("this_release")]


def command(rig, node, *args):
    """Runs the command of the node's release."""
    line = [node.args[0], *map(str, args)]
    env = rig.env | {"CELLSYNC_URL": node.url}
    done = subprocess.run(line, env=env, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def read(node, id_, key=None):
    return status_of(lambda: node.call("GET", f"/v1/regions/r/records/{id_}", key=key))


def searched(tablet):
    tablet.sync(60)
    return set(tablet.ids(vectors(1)[0]))


def revocations(rig, acting, other):
    key = command(rig, other, "keys", "create", "--name", "leaver")
    tablets = [rig.tablet(f"t{n}", node.url) for n, node in enumerate((acting, other))]
    assert [searched(tablet) for tablet in tablets] == [{"a", "b"}] * 2
    assert [read(node, "a", key) for node in (acting, other)] == [200, 200]
    command(rig, acting, "keys", "revoke", "leaver")
    assert [read(node, "a", key) for node in (acting, other)] == [401, 401]
    for n, tablet in enumerate(tablets):
        acting.call("DELETE", f"/v1/devices/t{n}")
        tablet.add(vectors(1))
        assert status_of(lambda tablet=tablet: tablet.sync(3)) != 200
    assert acting.feed("r") == other.feed("r") == []


def repeated_enrolment(rig, acting, other):
    def enroll(node):
        body = json.dumps({"devices": [{"name": "t", "regions": ["r"]}]}).encode()
        headers = {"Authorization": f"Bearer {node.key}", "Idempotency-Key": "once"}
        headers["Content-Type"] = "application/json"
        request = urllib.request.Request(f"{node.url}/v1/devices", body, headers)
        with urllib.request.urlopen(request, timeout=60) as answer:
            return json.load(answer)

    first = enroll(acting)
    assert enroll(other) == first
    token = first["tokens"][0]
    assert searched(rig.tablet_on("t", other.url, token, ["--manual-sync"])) == {"a", "b"}


def deletes_and_imports(rig, acting, other):
    writer, reader = rig.tablet("t", other.url), rig.tablet("u", acting.url)
    gone, kept = writer.add(vectors(2))
    assert searched(writer) == searched(reader) == {"a", "b", gone, kept}
    acting.delete("r", ["a", gone])
    np.save(rig.dir / "more.npy", vectors(1))
    command(rig, acting, "import", "--region", "r", rig.dir / "more.npy")
    [late] = writer.add(vectors(1))
    assert searched(writer) == searched(reader) == {"b", "0", kept, late}
    for name in "tu":
        acting.call("DELETE", f"/v1/devices/{name}")
    acting.call("DELETE", "/v1/regions/r")
    other.upsert("r", ["c"], vectors(1))
    assert searched(rig.tablet("v", other.url)) == {"c"}


def rollback(rig, acting, other):
    tablet = rig.tablet("t", other.url)
    good = acting.call("GET", "/v1/regions/r")["version"]
    other.change("r", delete=["a"], upsert=[{"id": "bad", "vector": vectors(1)[0]}])
    [capture] = tablet.add(vectors(1))
    assert searched(tablet) == {"b", "bad", capture}
    command(rig, acting, "rollback", "--region", "r", good)
    acting.kill()
    assert (read(other, "a"), read(other, "bad")) == (200, 404)
    assert searched(tablet) == {"a", "b", capture}


def revocation_in_a_closed_cloud_and_its_restore(rig, acting, other):
    nodes, (live, snapshot, later) = (acting, other), (rig.dir / it for it in ("store", "s", "l"))
    key = command(rig, other, "keys", "create", "--name", "leaver")
    tablet, stolen = rig.tablet("t", other.url), rig.tablet("stolen", other.url)
    searched(stolen)

    def while_stopped(*steps):
        for step in (acting.kill, other.kill, *steps, acting.start, other.start):
            step()
        await_each_other(nodes)

    while_stopped(lambda: shutil.copytree(live, snapshot))
    other.delete("r", ["b"])
    [capture] = tablet.add(vectors(1))
    assert searched(tablet) == {"a", capture}
    while_stopped(lambda: live.rename(later), lambda: snapshot.rename(live))
    assert status_of(lambda: tablet.sync(3)) != 200
    assert [status_of(lambda it=it: it.delete("r", ["a"])) for it in nodes] == [503, 503]

    command(rig, acting, "keys", "revoke", "leaver")
    acting.call("DELETE", "/v1/devices/stolen")
    assert [read(node, "a", key) for node in nodes] == [401, 401]
    command(rig, acting, "restore", "--store", live, "--lost-store", later)
    assert searched(tablet) == {"a", capture}
    assert status_of(lambda: stolen.sync(3)) != 200
    for node in nodes:
        assert [read(node, "a", key), read(node, "a"), read(node, "b")] == [401, 200, 404]
        assert [id_ for id_, _ in node.feed("r")] == [capture]
        assert node.call("GET", "/v1/verify")["faults"] == []


def backup_that_the_other_release_restores(rig, acting, other):
    live, backup, lost = (rig.dir / it for it in ("store", "backup", "lost"))
    tablet = rig.tablet("t", acting.url)
    for node in (other, acting):
        command(rig, node, "backup", "--store", live, backup)
    acting.delete("r", ["b"])
    [capture] = tablet.add(vectors(1))
    assert searched(tablet) == {"a", capture}
    acting.kill()
    other.kill()
    live.rename(lost)
    backup.rename(live)
    command(rig, other, "restore", "--store", live, "--lost-store", lost)
    acting.start()
    assert searched(tablet) == {"a", capture}
    assert acting.call("GET", "/v1/verify")["faults"] == []


run_cases(
    *both_ways(revocations),
    *both_ways(repeated_enrolment),
    *both_ways(deletes_and_imports),
    *both_ways(rollback),
    *both_ways(revocation_in_a_closed_cloud_and_its_restore),
    *both_ways(backup_that_the_other_release_restores),
)
