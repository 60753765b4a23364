"""A tablet never leaves a URL at which a gateway answers 410, though its other URL works.

A tablet has two URLs, both of nginx. The one that it uses is retired with `return 410`. The tablet
takes that bare answer, even to a poll or an upload, for the cloud's "this download has expired",
which is no fault of a URL. So it stays there: its captures stay pending, and it goes on returning a
deleted record. A region's tablets rank their URLs alike, so a restart nearly always leads back.

Right: it goes to the other URL, as it does at once after a 404. With CONTROL=1 the answer is 404.
It needs nginx.
"""

import os
import subprocess
import time

from bucket import staged, vectors
from rig import reserve_port, status_of


def main(rig, _):
    node, ports, base = rig.node(), [reserve_port(), reserve_port()], vectors(10)
    rig.load("r", base)
    status = 404 if os.environ.get("CONTROL") else 410
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    folders = "".join(f"{kind}_temp_path {kind};" for kind in kinds)
    (rig.dir / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid nginx.pid; events {{}}
        http {{
            {folders} log_format port $server_port; access_log ports.log port;
            server {{
                listen 127.0.0.1:{ports[0]}; listen 127.0.0.1:{ports[1]};
                if (-f {rig.dir}/retired-$server_port) {{ return {status}; }}
                location / {{
                    proxy_pass {node.url};
                    proxy_http_version 1.1; proxy_request_buffering off; client_max_body_size 0;
                }}
            }}
        }}""")
    nginx = subprocess.Popen(["nginx", "-p", rig.dir, "-e", "stderr", "-c", "nginx.conf"])
    try:
        time.sleep(0.5)
        tablet = rig.tablet("t", ",".join(f"http://127.0.0.1:{port}" for port in ports))
        tablet.sync(30)
        log = rig.dir / "ports.log"
        before = log.read_text().split()
        used = max(before, key=before.count)
        (rig.dir / f"retired-{used}").touch()
        node.delete("r", ["0"])
        tablet.add(vectors(1, seed=1))
        syncs = [status_of(lambda: tablet.sync(5)) for _ in range(3)]
        later = log.read_text().split()[len(before) :]
        now, is_returned = tablet.status(), "0" in tablet.ids(base[0])
    finally:
        nginx.terminate()
        nginx.wait()
    print(f"syncs: {syncs}; {later.count(used)} of {len(later)} requests went to the retired URL")
    print(f"pending: {now['pending']}; deleted record returned: {is_returned}; {now['last_error']}")
    return now["pending"] > 0 or is_returned


staged(main)
