"""Python's `enroll_many` can't be finished by a repeat once the cloud has refused a request of it.

A rollout of 10,002 tablets goes in two requests. The second is refused, as one name is taken. The
operator revokes that tablet and repeats the call, as its docstring and its error say. The cloud
keeps a refusal for the request's key, so for seven days the repeat says "the device old is enrolled
already", which is false. A new `request_key` is refused for the first 10,000, whose tokens the
caller has never been given. `cellsync enroll --from` takes a new key after a refusal.

Right: the repeat gives all 10,002 tokens. With CONTROL=1 the name is freed before the first call.
"""

import os

from bucket import staged

import cellsync
from cellsync.cloud import Cloud


def main(rig, _):
    node = rig.node()
    cloud = Cloud(node.url, node.key)
    cloud.set_collection(8)
    cloud.enroll("old", "north")
    roster = dict.fromkeys([*(f"t{at}" for at in range(10_001)), "old"], "north")
    if not os.environ.get("CONTROL"):
        try:
            cloud.enroll_many(roster, request_key="spring rollout")
        except cellsync.Error as error:
            print(f"at first: {error}")
        else:
            raise RuntimeError("a taken name was enrolled")
    cloud.revoke("old")
    try:
        tokens = cloud.enroll_many(roster, request_key="spring rollout")
    except cellsync.Error as error:
        print(f"once the name is free: {error}")
        return True
    print(f"{len(tokens)} tokens")
    return tokens.keys() != roster.keys()


staged(main)
