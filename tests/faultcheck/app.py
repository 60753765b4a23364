"""An app on the Python package or the C library, behind the routes of `cellsync device`, so that
the same clients can record it.

usage: app.py python|c device --dir FOLDER --cloud URLS [--manual-sync] --listen HOST:PORT
"""

import ctypes as c
import json
import os
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def flag(name):
    return sys.argv[sys.argv.index(name) + 1]


OPTIONS = {
    "cloud": flag("--cloud").split(","),
    "token": os.environ["CELLSYNC_TOKEN"],
    "auto_sync": "--manual-sync" not in sys.argv,
}


def fields(thing):
    return {
        name: getattr(thing, name) for name in dir(thing) if name[0] != "_" and name != "vector"
    }


def in_python():
    import cellsync

    device = cellsync.Device.open(flag("--dir"), **OPTIONS)
    statuses = {
        "InvalidError": 400,
        "ForbiddenError": 403,
        "ConflictError": 409,
        "CloudError": 502,
        "SyncTimeoutError": 504,
        "SyncStoppedError": 504,
    }

    def search(vector, **more):
        f = device.search(vector, **more)
        hits = [
            {"id": i, "region": r, "score": float(s), "payload": p}
            for i, r, s, p in zip(f.ids, f.regions, f.scores, f.payloads, strict=False)
        ]
        return {"hits": hits, "versions": f.versions, "complete": f.complete}

    calls = {
        "search": search,
        "status": lambda: fields(device.status()),
        "sync": lambda **b: fields(device.sync(**b)),
        "count": lambda **b: fields(device.count(**b)),
        "list": lambda **b: {"records": [*map(fields, device.list(**b).records)]},
        "delete": lambda ids: device.delete(ids) or {},
        "add": lambda records: {
            "ids": device.add(*([r[f] for r in records] for f in ("vector", "payload", "key")))
        },
    }

    def call(name, body):
        try:
            return 200, calls[name](**body)
        except Exception as error:
            return statuses.get(type(error).__name__, 500), {"error": {"message": repr(error)}}

    return call


def in_c():
    library, device = c.CDLL(os.environ["CELLSYNC_C_LIB"]), c.c_void_p()

    def invoke(name, *args):
        code = getattr(library, f"cellsync_{name}")(*args, c.byref(answer := c.c_void_p()))
        text = c.string_at(answer).decode()
        library.cellsync_answer_free(answer)
        return (200, 400, 403, 409, 500, 503, 507, 500, 504, 504, 502, 500)[code], {
            "error": {"message": text}
        } if code else json.loads(text)

    def call(name, body):
        before = []
        if name in ("add", "search"):
            rows = [record.pop("vector") for record in body.get("records", [body])]
            flat = [x for row in rows for x in row]
            before = [
                (c.c_float * len(flat))(*flat),
                *[c.c_size_t(len(rows))] * (name == "add"),
                c.c_size_t(len(rows[0])),
            ]
        return invoke(
            name,
            device,
            *before,
            *[json.dumps(body).encode()] * (name != "status"),
            *[None] * 3 * (name == "sync"),
        )

    status, said = invoke(
        "open", flag("--dir").encode(), json.dumps(OPTIONS).encode(), None, None, c.byref(device)
    )
    return call if status == 200 else sys.exit(str(said))


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def answer(self):
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        status, answer = CALL(self.path.rpartition("/")[2], body)
        (
            self.send_response(status),
            self.send_header(
                "Content-Length", len(data := json.dumps(answer, default=fields).encode())
            ),
            self.end_headers(),
        )
        self.wfile.write(data)

    do_GET = do_POST = answer


CALL = in_c() if sys.argv[1] == "c" else in_python()
server = ThreadingHTTPServer(("127.0.0.1", int(flag("--listen").split(":")[1])), Handler)
print(f"http://{flag('--listen')}", flush=True)
server.serve_forever()
