"""A key may be named `.` or `..`, which a URL's path can't hold. So its name doesn't revoke it.

Right: such a name is refused, or else it revokes its key.
"""

from bucket import attempt, last_line, staged
from rig import Refused, status_of


def main(rig, _):
    node, survivors = rig.node(), []
    for name in [".", "..", "..."]:
        try:
            key = node.call("POST", "/v1/keys", {"role": "admin", "name": name})["key"]
        except Refused as refusal:
            if refusal.status != 400 or name == "...":
                raise
            continue
        print(name, last_line(attempt(rig, "keys", "revoke", name)[1]))
        if status_of(lambda key=key: node.call("GET", "/v1/status", key=key)) != 401:
            survivors.append(name)
    print(f"these keys still work: {survivors}")
    return bool(survivors)


staged(main)
