"""A mock of S3 on loopback, and what the scripts that use it share.

It has create-if-absent, ranges with 416, paged listings and DeleteObjects. A hook can answer in its
place. `staged` always gives the product this endpoint and dummy keys, so it asks no other address.
"""

import os
import re
import subprocess
import sys
import threading
import time
from collections import namedtuple
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape, unescape

import numpy as np
from rig import Node, Rig, binary, unit

Call = namedtuple("Call", "method name query headers body")  # the name is BUCKET/KEY
PIECE = 1 << 15


def error(status, code, message="", **headers):
    return (
        status,
        f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode(),
        headers,
    )


class Bucket(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.objects, self.dates, self.lock = {}, {}, threading.RLock()
        self.hook = lambda call: None  # may return (status, body, headers)
        self.bytes_per_s, self.carried, self.free_at = (
            0,
            0,
            0.0,
        )  # one link for all bodies; 0 is unlimited
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def names(self, prefix):
        with self.lock:
            return sorted(name for name in self.objects if name.startswith(prefix))

    def pace(self, size):
        with self.lock:
            self.carried += size
            if not self.bytes_per_s:
                return
            due = self.free_at = (
                max(self.free_at, time.monotonic() - 0.02) + size / self.bytes_per_s
            )
        time.sleep(max(0.0, due - time.monotonic()))

    def decide(self, call):
        name, bucket = call.name, call.name.partition("/")[0]
        if call.method == "PUT":
            if call.headers.get("If-None-Match") and name in self.objects:
                return error(412, "PreconditionFailed")
            self.objects[name], self.dates[name] = call.body, time.time()
            return 200, b"", {"ETag": f'"{hash(call.body)}"'}
        if call.method == "DELETE":
            self.objects.pop(name, None)
            return 204, b"", {}
        if call.method == "POST":
            keys = re.findall(r"<Key>(.*?)</Key>", call.body.decode())
            for key in keys:
                self.objects.pop(f"{bucket}/{unescape(key)}", None)
            done = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
            return 200, f"<DeleteResult>{done}</DeleteResult>".encode(), {}
        if "versioning" in call.query:
            return 200, b"<VersioningConfiguration/>", {}
        if "list-type" in call.query:
            return 200, self.listing(bucket, call.query).encode(), {}
        if name not in self.objects:
            return error(404, "NoSuchKey")
        data = self.objects[name]
        headers = {
            "ETag": f'"{hash(data)}"',
            "Last-Modified": formatdate(self.dates.get(name), usegmt=True),
        }
        if span := re.match(r"bytes=(\d+)-(\d+)", call.headers.get("Range", "")):
            first, last = int(span[1]), min(int(span[2]), len(data) - 1)
            if first >= len(data):
                return error(416, "InvalidRange")
            return (
                206,
                data[first : last + 1],
                headers | {"Content-Range": f"bytes {first}-{last}/{len(data)}"},
            )
        return 200, data, headers

    def listing(self, bucket, query):
        prefix, entries = query.get("prefix", ""), {}
        for name in self.names(f"{bucket}/{prefix}"):
            key = name.partition("/")[2]
            folder, slash, _ = key.removeprefix(prefix).partition("/")
            if slash and "delimiter" in query:
                key = f"{prefix}{folder}/"
                entries[key] = f"<CommonPrefixes><Prefix>{escape(key)}</Prefix></CommonPrefixes>"
            else:
                date = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(self.dates.get(name)))
                entries[key] = (
                    f"<Contents><Key>{escape(key)}</Key><Size>{len(self.objects[name])}</Size>"
                    f"<ETag>{hash(self.objects[name])}</ETag><LastModified>{date}</LastModified></Contents>"
                )
        after = bytes.fromhex(query.get("continuation-token", "")[1:]).decode()
        rest = [key for key in entries if key > after]
        page = rest[: self.page_size()]
        text = "".join(entries[key] for key in page)
        if len(page) < len(rest):
            last = (page or [after])[-1].encode().hex()
            text += f"<NextContinuationToken>t{last}</NextContinuationToken>"
        truncated = f"<IsTruncated>{str(page != rest).lower()}</IsTruncated>"
        return f"<ListBucketResult>{truncated}{text}</ListBucketResult>"

    def page_size(self):
        return 1000


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def answer(self):
        bucket, url = self.server, urlsplit(self.path)
        body, length = bytearray(), int(self.headers.get("Content-Length", 0))
        while len(body) < length:
            piece = self.rfile.read(min(PIECE, length - len(body)))
            if not piece:
                self.close_connection = True
                return
            bucket.pace(len(piece))
            body += piece
        query = {
            key: values[0] for key, values in parse_qs(url.query, keep_blank_values=True).items()
        }
        call = Call(self.command, unquote(url.path)[1:], query, self.headers, bytes(body))
        if not (answer := bucket.hook(call)):
            with bucket.lock:
                answer = bucket.decide(call)
        status, data, headers = answer
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(data)}).items():
            self.send_header(name, str(value))
        self.end_headers()
        for at in range(0, 0 if self.command == "HEAD" else len(data), PIECE):
            bucket.pace(len(piece := data[at : at + PIECE]))
            self.wfile.write(piece)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer


def vectors(count, dim=32, seed=0):
    return unit(np.random.default_rng(seed).standard_normal((count, dim), dtype=np.float32))


def node_on(rig, store, *flags):
    """A node on `store`, to which the rig's commands then go."""
    name = f"node{len(rig.servers)}"
    args = ["cloud", "--store", store, "--cache", rig.dir / name, *flags]
    node = Node(args, dict(rig.env), rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / f"{name}.log")
    rig.servers.append(node)
    node.start()
    rig.env["CELLSYNC_URL"] = node.url
    return node


def tls_node(rig, store, *flags):
    """A node that serves TLS, from the cloud's own authority unless `flags` say otherwise. Its
    `url` is empty if it refused.
    """
    name = f"node{len(rig.servers)}"
    args = [
        "cloud",
        "--store",
        store,
        "--cache",
        rig.dir / name,
        *(flags or ["--tls-name", "localhost"]),
    ]
    node = Node(args, dict(rig.env), rig.env["CELLSYNC_ADMIN_KEY"], rig.dir / f"{name}.log")
    rig.servers.append(node)
    is_new = node.begin_cloud()
    node.process = subprocess.Popen(
        node.args, env=node.env, stdout=subprocess.PIPE, stderr=node.log.open("w"), text=True
    )
    node.url, node.ca = node.process.stdout.readline().strip(), rig.dir / name / "ca.pem"
    if is_new and node.url:
        ca = node.ca if node.ca.exists() else rig.dir / "ca.pem"
        attempt(rig, "collection", "--captures", "share", "--url", node.url, "--ca", ca)
    return node


def openssl(rig, words):
    subprocess.run(["openssl", *words.split()], cwd=rig.dir, check=True, capture_output=True)


def certificate(rig, name, days):
    """Makes NAME.pem and NAME.key for 127.0.0.1, signed by ca.pem, and expired if `days` is -1."""
    if not (rig.dir / "ca.pem").exists():
        openssl(
            rig, "req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=authority"
        )
    (rig.dir / "names").write_text("subjectAltName=IP:127.0.0.1\n")
    openssl(rig, f"req -newkey rsa:2048 -nodes -keyout {name}.key -out request -subj /CN=node")
    openssl(
        rig,
        f"x509 -req -in request -CA ca.pem -CAkey ca.key -extfile names -days {days} -out "
        f"{name}.pem",
    )
    return rig.dir / f"{name}.pem", rig.dir / f"{name}.key"


def attempt(rig, *args, limit_s=600, **env):
    """A command's exit status (None past the limit), and all that it printed."""
    command = [binary(), *map(str, args)]
    how = {
        "env": rig.env | env,
        "cwd": rig.dir,
        "stdout": subprocess.PIPE,
        "stderr": subprocess.STDOUT,
    }
    try:
        done = subprocess.run(command, timeout=limit_s, **how)
    except subprocess.TimeoutExpired as late:
        return None, (late.stdout or b"").decode().strip()
    return done.returncode, done.stdout.decode().strip()


def last_line(text):
    return text.strip().rpartition("\n")[2][-400:]


def staged(main):
    """Exits with what `main(rig, bucket)` returns, or with 2 if its set-up fails."""
    for variable in list(os.environ):
        if variable.startswith("AWS_") or variable.lower().endswith("_proxy"):
            del os.environ[variable]
    try:
        with Rig() as rig:
            bucket = Bucket()
            rig.env |= {
                "AWS_ENDPOINT": bucket.url,
                "AWS_ALLOW_HTTP": "true",
                "AWS_ACCESS_KEY_ID": "test",
                "AWS_SECRET_ACCESS_KEY": "test",
            }
            code = main(rig, bucket)
    except Exception as failure:
        print(f"set-up failed: {failure!r}")
        code = 2
    sys.exit(int(code or 0))
