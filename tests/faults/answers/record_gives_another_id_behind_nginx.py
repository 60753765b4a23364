"""The cloud is behind nginx under a prefix, as in `location /cs/ { proxy_pass http://node/; }`.
Such a proxy decodes a path, merges its slashes and resolves its dots.

Python's `Cloud.record` then asks for another id than it was given, and returns that record with no
error. A tablet can choose such a key, so the office reads another tablet's record in place of its
own.

Right: `record` gives the record that was asked for, or an error other than "not found".
With CONTROL=1 nginx passes the path on as it came. It needs nginx.
"""

import subprocess
import time

from boots import PHOTO, add
from bucket import staged
from rig import reserve_port
from steps import CONTROL

import cellsync
from cellsync.cloud import Cloud


def main(rig, _):
    node, port = rig.node(), reserve_port()
    ids = ["docs/a.pdf", "docs//a.pdf", "https://example.com/a", "u/photo"]
    node.change("r", upsert=[{"id": id, "vector": PHOTO, "payload": id} for id in ids])
    tablet = rig.tablet("t", node.url)
    add(tablet, "../u/photo", "t/../u/photo"), tablet.sync(60)

    prefix, target = ("", node.url) if CONTROL else ("/cs", node.url + "/")
    folders = "".join(
        f"{it}_temp_path {it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (rig.dir / "nginx.conf").write_text(
        f"daemon off; master_process off; pid nginx.pid; events {{}} http "
        f"{{ {folders} access_log off; server {{ "
        f"listen 127.0.0.1:{port}; location {prefix}/ "
        f"{{ proxy_pass {target}; proxy_http_version 1.1; "
        f"proxy_request_buffering off; client_max_body_size 0; }} }} }}"
    )
    nginx, wrong = (
        subprocess.Popen(["nginx", "-p", rig.dir, "-e", "stderr", "-c", "nginx.conf"]),
        {},
    )
    try:
        time.sleep(0.5)
        cloud = Cloud(f"http://127.0.0.1:{port}{prefix}", node.key)
        assert cloud.record("r", ids[0]).payload == ids[0]
        for id in [*ids, "t/../u/photo"]:
            try:
                if (payload := cloud.record("r", id).payload) != id:
                    wrong[id] = payload
            except cellsync.NotFoundError:
                wrong[id] = "not found"
            except cellsync.Error as error:
                print(f"{id}: {error}")
    finally:
        nginx.terminate(), nginx.wait()
    print(f"{len(wrong)} of 5 reads are wrong: {wrong}")
    return bool(wrong)


staged(main)
