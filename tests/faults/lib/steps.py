"""What several of these scripts share."""

import json
import os
import sys
import urllib.error
import urllib.request

from bucket import node_on, vectors

CONTROL = bool(os.environ.get("CONTROL"))


def cloud_with_files(rig, mode="share"):
    """A node with a store of files, and the region r with the record a."""
    node = node_on(rig, rig.dir / "store", "--files", rig.dir / "files")
    node.upsert("r", ["a"], vectors(1))
    node.call("PUT", "/v1/regions/r", {"captures": mode})
    return node


def move_to(node, store):
    node.args[node.args.index("--store") + 1] = str(store)
    node.start()


def save(tablet, data):
    return tablet.call("POST", "/v1/files", data)["name"]


def read(server, path):
    """A file's bytes, or None."""
    request = urllib.request.Request(
        server.url + path, headers={"Authorization": f"Bearer {server.key}"}
    )
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(request, timeout=60)
            .read()
        )
    except urllib.error.HTTPError as error:
        if error.code == 404:
            return None
        raise


def sync_files(tablet, timeout_s=60):
    return tablet.call(
        "POST", "/v1/sync", {"files": True, "timeout_s": timeout_s}, timeout=timeout_s + 30
    )


def lines(text):
    return [json.loads(line) for line in text.splitlines()]


def enter_own_mounts():
    """Starts the script again in a mount namespace of its own."""
    if "--inside" not in sys.argv:
        os.execvp("unshare", ["unshare", "-rm", sys.executable, sys.argv[0], "--inside"])
