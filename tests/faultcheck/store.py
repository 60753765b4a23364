"""A mock of S3 on loopback, in a process of its own, which can be slow, stall and fail."""

import multiprocessing
import random
import re
import threading
import time
from bisect import bisect_left, insort
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

WEATHERS = (
    "calm",
    "slow",
    "stalls",
    "fails",
    "fails after the write",
    "writes after failing",
    "down",
)


def error(status, code):
    return status, f"<Error><Code>{code}</Code></Error>".encode(), {}


class Store(ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects, self.names, self.lock, self.weather = (
            {},
            [],
            threading.Lock(),
            multiprocessing.Value("i", 0, lock=False),
        )
        self.env = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.server_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
        }
        self.process = multiprocessing.get_context("fork").Process(
            target=self.serve_forever, daemon=True
        )
        self.process.start()

    def handle_error(self, *_):
        pass

    def suffer(self, method, *request):
        weather, draw = WEATHERS[self.weather.value], random.random()
        time.sleep(
            draw * 0.2
            if weather == "slow"
            else random.uniform(2, 8)
            if weather == "stalls" and draw < 0.03
            else 0
        )
        if weather == "down" or (weather == "fails" and draw < 0.25):
            return error(*random.choice(((500, "InternalError"), (503, "SlowDown"))))
        if "after" in weather and method == "PUT" and draw < 0.4:
            threading.Timer(
                random.uniform(0, 3) * weather.startswith("writes"), self.decide, (method, *request)
            ).start()
            return error(500, "InternalError")
        return self.decide(method, *request)

    def decide(self, method, name, query, headers, body):
        with self.lock:
            if method == "PUT":
                if name not in self.objects:
                    insort(self.names, name)
                elif headers.get("If-None-Match"):
                    return error(412, "PreconditionFailed")
                self.objects[name] = body, time.time()
                return 200, b"", {"ETag": f'"{hash(body)}"'}
            if method in ("POST", "DELETE"):
                keys = re.findall(r"<Key>(.*?)</Key>", body.decode()) or [name]
                [
                    self.names.pop(bisect_left(self.names, key))
                    for key in keys
                    if self.objects.pop(key, None)
                ]
                return (
                    200,
                    f"<DeleteResult>{''.join(f'<Deleted><Key>{key}</Key></Deleted>' for key in keys)}</DeleteResult>".encode(),  # noqa: E501
                    {},
                )
            if "versioning" in query:
                return 200, b"<VersioningConfiguration/>", {}
            if "list-type" in query:
                return 200, self.listing(query).encode(), {}
            if name not in self.objects:
                return error(404, "NoSuchKey")
            data, date = self.objects[name]
        about = {"ETag": f'"{hash(data)}"', "Last-Modified": formatdate(date, usegmt=True)}
        if not (span := re.match(r"bytes=(\d+)-(\d+)", headers.get("Range", ""))):
            return 200, data, about
        first, last = int(span[1]), min(int(span[2]), len(data) - 1)
        if first >= len(data):
            return error(416, "InvalidRange")
        return (
            206,
            data[first : last + 1],
            about | {"Content-Range": f"bytes {first}-{last}/{len(data)}"},
        )

    def listing(self, query):
        prefix, entries = query.get("prefix", ""), {}
        for name in self.names[
            bisect_left(self.names, prefix) : bisect_left(self.names, prefix + "\U0010ffff")
        ]:
            folder, slash, _ = name.removeprefix(prefix).partition("/")
            if slash and "delimiter" in query:
                entries[f"{prefix}{folder}/"] = (
                    f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"
                )
            else:
                data, date = self.objects[name]
                entries[name] = (
                    f"<Contents><Key>{name}</Key><Size>{len(data)}</Size><ETag>{hash(data)}</ETag>"
                    f"<LastModified>{time.strftime('%Y-%m-%dT%H:%M:%S.000Z', time.gmtime(date))}</LastModified></Contents>"  # noqa: E501
                )
        rest = [
            name
            for name in entries
            if name
            > (
                bytes.fromhex(query.get("continuation-token", "")).decode()
                or query.get("start-after", "")
            )
        ]
        token = (
            f"<NextContinuationToken>{rest[999].encode().hex()}</NextContinuationToken>"
            if rest[1000:]
            else ""
        )
        return f"<ListBucketResult><IsTruncated>{str(bool(token)).lower()}</IsTruncated>{''.join(map(entries.get, rest[:1000]))}{token}</ListBucketResult>"  # noqa: E501


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def answer(self):
        url, length = urlsplit(self.path), int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(length)) < length:
            self.close_connection = True
            return
        query = {
            key: found[0] for key, found in parse_qs(url.query, keep_blank_values=True).items()
        }
        status, data, headers = self.server.suffer(
            self.command, unquote(url.path)[1:].partition("/")[2], query, self.headers, body
        )
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(data)}).items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else data)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer
