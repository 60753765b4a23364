"""nginx with its defaults, which buffer both ways and refuse a body over 1 MB, in front of some
nodes."""

import subprocess

from net import reserve_port


def nginx(folder, ports):
    """Gives its process and its URL."""
    port, temps = (
        reserve_port(),
        "".join(
            f"{kind}_temp_path {folder}/{kind};"
            for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        ),
    )
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/nginx.pid; events {{}} http {{ access_log off; {temps}"  # noqa: E501
        f"upstream nodes {{ {''.join(f'server 127.0.0.1:{p} max_fails=0;' for p in ports)} }}"
        f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://nodes; }} }} }}"
    )
    return subprocess.Popen(
        ["nginx", "-e", folder / "nginx.log", "-c", folder / "nginx.conf"]
    ), f"http://127.0.0.1:{port}"
