"""Each payload has its photo's SHA-256 as base64, which has 44 characters with its padding. The
manual says that base64 of 24 characters and its padding is found only whole. But some of these
hashes are split, and their pieces pass for rare words and codes. Without the padding, as base64url
is usually written, all are.

A search for a record's own vector, with a code that no record has, then puts an unrelated photo
first.

Right: the record with the query's vector is first. CONTROL=1 writes the hashes as hexadecimal.
With UNPADDED=1 they are base64url with no padding.
"""

import base64
import os

import numpy as np
from bucket import staged, vectors
from steps import CONTROL

RECORDS = 50_000


def encode(data):
    if os.environ.get("UNPADDED"):
        return base64.urlsafe_b64encode(data).decode().rstrip("=")
    return data.hex() if CONTROL else base64.b64encode(data).decode()


def main(rig, _):
    node, points, random = rig.node(), vectors(RECORDS), np.random.default_rng(0)
    # The manual's rule also asks that a quarter of the characters are small letters.
    digests = [random.bytes(32) for _ in range(RECORDS * 2)]
    hashes = [
        encode(it) for it in digests if sum(map(str.islower, base64.b64encode(it).decode())) >= 11
    ]
    for start in range(0, RECORDS, 5000):
        rows = range(start, start + 5000)
        node.change(
            "r",
            upsert=[
                {"id": f"r{n}", "vector": points[n], "payload": {"sha": hashes[n]}} for n in rows
            ],
        )
    tablet = rig.tablet("t", node.url)
    tablet.sync()

    codes = [f"{letter}{n}" for letter in "KPT" for n in range(10, 100)]
    firsts = {code: tablet.search(points[42], text=f"pole {code}")["hits"][0] for code in codes}
    wrong = {
        code: (hit["payload"]["sha"], round(hit["score"], 1))
        for code, hit in firsts.items()
        if hit["id"] != "r42"
    }
    print("such as", list(wrong.items())[:2])
    as_codes = sum(score > 1 for _, score in wrong.values())
    print(
        f"{len(wrong)} of {len(codes)} searches put an unrelated photo first, {as_codes} of them "
        f"with a code's points"
    )
    return bool(wrong)


staged(main)
