"""Three nodes on a mock of S3 or on a folder, and the faults that strike them."""

import bisect
import http.client
import json
import multiprocessing
import os
import random
import secrets
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import bucket as mock
from link import Link
from rig import Node


class Sorted(dict):
    """Keeps its names in order, so that a listing needn't sort them all."""

    def __init__(self):
        super().__init__()
        self.order = []

    def __setitem__(self, name, value):
        if name not in self:
            bisect.insort(self.order, name)
        super().__setitem__(name, value)

    def pop(self, name, default):
        if name in self:
            del self.order[bisect.bisect_left(self.order, name)]
        return super().pop(name, default)


def serve_bucket(pipe, moods):
    """A port for each node. Its mood is 0 well, 1 cut off, 2 only reads, 3 late writes, 4 slow."""
    doors, objects, dates, lock = [], Sorted(), {}, threading.RLock()
    for number in range(len(moods)):
        door = mock.Bucket()
        door.objects, door.dates, door.lock = objects, dates, lock

        def names(prefix):
            start = bisect.bisect_left(objects.order, prefix)
            return objects.order[start : bisect.bisect_left(objects.order, prefix + "\x7f")]

        def hook(call, number=number, door=door):
            mood, writes = moods[number], call.method in ("PUT", "POST", "DELETE")
            if mood == 1:
                time.sleep(random.random() * 2)
                return mock.error(503, "SlowDown")
            if mood == 2 and writes:
                return mock.error(403, "AccessDenied")
            if mood == 3 and call.method == "PUT" and random.random() < 0.3:

                def land():
                    with lock:
                        door.decide(call)

                threading.Timer(random.choice((0, 0.05, 1, 3)) * random.random(), land).start()
                return mock.error(500, "InternalError")
            if mood == 4:
                time.sleep(random.random() * 0.1)
                with lock:
                    answer = door.decide(call)
                time.sleep(random.random() * 0.1)
                return answer
            return None

        door.names, door.hook = names, hook
        doors.append(door)
    pipe.send([door.url for door in doors])
    pipe.recv()


def http_call(port, key, method, path, body=None, headers=None, timeout=10):
    """The status and the body. Status 0 is no answer."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        sent = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body)
        connection.request(method, path, body, sent | (headers or {}))
        reply = connection.getresponse()
        text = reply.read()
        if "/export" in path and reply.status == 200:
            return 200, [json.loads(line) for line in text.splitlines()]
        return reply.status, json.loads(text) if text[:1] == b"{" else text[:200].decode("latin1")
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


class Cluster:
    def __init__(self, folder, store, flags=()):
        self.dir, self.key = Path(folder), secrets.token_hex(24)
        self.moods, self.faults = multiprocessing.Array("i", 3, lock=False), []
        env = {k: v for k, v in os.environ.items() if not k.startswith(("AWS_", "CELLSYNC_URL"))}
        env = {k: v for k, v in env.items() if not k.lower().endswith("_proxy")}
        self.env = env | {"CELLSYNC_ADMIN_KEY": self.key}
        self.nodes, self.bucket = [], None
        if store == "bucket":
            near, far = multiprocessing.Pipe()
            self.bucket = multiprocessing.Process(target=serve_bucket, args=(far, self.moods))
            self.bucket.start()
            doors, self._pipe = near.recv(), near
        for n in range(3):
            env, where = dict(self.env), self.dir / "store"
            if self.bucket:
                where = "s3://bucket/cloud"
                env |= {"AWS_ENDPOINT": doors[n], "AWS_ALLOW_HTTP": "true"}
                env |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
            args = ["cloud", "--store", where, "--cache", self.dir / f"cache{n}", *flags]
            node = Node(args, env, self.key, self.dir / f"node{n}.log")
            node.link, node.cache, node.number = Link(node.port, n), self.dir / f"cache{n}", n
            node.args += ["--advertise", node.link.url]
            self.nodes.append(node)
            node.start()
        self.ports = [node.port for node in self.nodes]
        self.urls = [node.link.url for node in self.nodes]

    def close(self):
        for node in self.nodes:
            node.kill()
        if self.bucket:
            self.bucket.kill()

    def start(self, node):
        for _ in range(5):
            try:
                return node.start()
            except RuntimeError as error:
                self.faults.append({"fault": "did not start", "why": str(error), "t": time.time()})
                node.kill()
        return None

    def strike(self, node, dice):
        kinds = ["kill", "empty", "old", "term", "pause", "pause", "cut", "flaky"]
        kind = dice.choice(
            kinds + ["no store", "late", "slow", "only reads", "starts to read"] * bool(self.bucket)
        )
        self.faults.append({"fault": kind, "node": node.number, "t": time.time()})
        lasts, old = dice.choice((0.3, 1, 3, 7)), node.cache.with_suffix(".old")
        if node.process.poll() is not None:
            self.faults.append({"fault": "ended by itself", "node": node.number, "t": time.time()})
            return self.start(node)
        if kind in ("kill", "empty", "old", "term"):
            if kind == "term":
                node.process.send_signal(signal.SIGTERM)
                node.process.wait()
            node.kill()
            if kind == "old" and old.exists():
                shutil.rmtree(node.cache)
                shutil.copytree(old, node.cache)
            elif kind == "empty":
                shutil.rmtree(node.cache)
            elif not old.exists() or dice.random() < 0.3:
                shutil.rmtree(old, ignore_errors=True)
                shutil.copytree(node.cache, old)
            time.sleep(lasts / 2)
            self.start(node)
        elif kind == "pause":
            node.pause()
            time.sleep(lasts)
            node.pause(False)
        elif kind == "cut":
            node.link.online = False
            time.sleep(lasts)
            node.link.online = True
        elif kind == "flaky":
            node.link.lost_replies = 0.2
            time.sleep(lasts)
            node.link.lost_replies = 0
        else:
            self.moods[node.number] = {"no store": 1, "late": 3, "slow": 4}.get(kind, 2)
            if kind == "starts to read":
                node.kill()
                with node.log.open("ab") as log:  # it is unhealthy while the others can write
                    node.process = subprocess.Popen(node.args, env=node.env, stdout=log, stderr=log)
                time.sleep(4)
            time.sleep(lasts)
            self.moods[node.number] = 0
        return None

    def torment(self, until, seed, gap):
        """Each node has faults of its own, so two or all three may be struck at once."""

        def one(node):
            dice = random.Random(f"{seed} {node.number}")
            while time.time() < until:
                time.sleep(dice.uniform(0.3, 1.7) * gap)
                self.strike(node, dice)

        threads = [threading.Thread(target=one, args=(node,)) for node in self.nodes]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
