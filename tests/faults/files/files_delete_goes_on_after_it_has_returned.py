"""Behind a balancer, `cellsync files delete` goes on erasing after it has returned.

The command repeats its request every half second while the answer is 202. nginx gives each repeat
to the next node, and each of those starts the whole delete as a job of its own. The command returns
with the first job that has ended. The office then puts some of the manuals again, and the other
nodes' jobs erase them. Nothing fails: the bucket only takes 50 ms for each call about a file.

Right: a file that is put after the delete has returned stays.
With CONTROL=1 nginx has only the first of the four nodes. It needs nginx.
"""

import os
import subprocess
import time

from bucket import node_on, staged, vectors
from rig import reserve_port, status_of


def start_nginx(rig, nodes):
    """With the settings of docs/links.md."""
    port, kinds = reserve_port(), ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    (rig.dir / "nginx.conf").write_text(
        "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;"
        + "".join(f"{kind}_temp_path {kind};" for kind in kinds)
        + f"upstream cellsync {{ {''.join(f'server 127.0.0.1:{it.port};' for it in nodes)} }}"
        + f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://cellsync;"
        + "proxy_http_version 1.1; proxy_request_buffering off; client_max_body_size 0; } } }"
    )
    rig.env["CELLSYNC_URL"] = f"http://127.0.0.1:{port}"
    return subprocess.Popen(["nginx", "-p", rig.dir, "-e", "stderr", "-c", "nginx.conf"])


def main(rig, bucket):
    nodes = [node_on(rig, rig.dir / "store", "--files", "s3://bucket/files") for _ in range(4)]
    nodes[0].upsert("r", ["a"], vectors(1))
    manuals = [f"manual {number}".encode() for number in range(1000)]
    names = [nodes[0].call("POST", "/v1/regions/r/files", it)["name"] for it in manuals]
    paths = [rig.dir / f"{number}.pdf" for number in range(5)]
    for path, manual in zip(paths, manuals, strict=False):
        path.write_bytes(manual)
    bucket.hook = lambda call: time.sleep(0.05) if "/r/" in call.name else None
    nginx = start_nginx(rig, nodes[:1] if os.environ.get("CONTROL") else nodes)
    try:
        rig.cli("status")
        print(rig.cli("files", "delete", "--region", "r", *names))
        rig.cli("files", "put", "--region", "r", *paths)
        time.sleep(5)
    finally:
        nginx.kill()
        nginx.wait()

    def read(name):
        return status_of(lambda: nodes[0].call("GET", f"/v1/regions/r/files/{name}"))

    lost = sum(read(name) == 404 for name in names[: len(paths)])
    print(f"{lost} of the {len(paths)} files that were put after the delete had returned are gone")
    return lost > 0


staged(main)
