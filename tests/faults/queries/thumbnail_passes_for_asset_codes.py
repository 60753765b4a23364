"""Pieces of a base64 thumbnail in a payload are indexed as words, and pass for rare asset codes.

A search with a number that no record's text has then puts an unrelated photo first, with 16 points.

Right: the record with the query's own vector is first. CONTROL=1 writes the thumbnails as
hexadecimal.
"""

import base64
import os

import numpy as np
from bucket import staged, vectors

RECORDS = 10_000
CODES = {"four digits": range(2000, 2100), "K10 to K99": [f"K{n}" for n in range(10, 100)]}


def encode(data):
    return data.hex() if os.environ.get("CONTROL") else base64.b64encode(data).decode()


def main(rig, _):
    node, points, random = rig.node(), vectors(RECORDS, 64), np.random.default_rng(0)
    records = [
        {"id": f"r{row}", "vector": point, "payload": {"thumb": encode(random.bytes(1600))}}
        for row, point in enumerate(points)
    ]
    for start in range(0, RECORDS, 1000):
        node.change("r", upsert=records[start : start + 1000])
    tablet = rig.tablet("t", node.url)
    tablet.sync()

    def first(code):
        query = {"vector": points[42], "text": f"pole {code}"}
        return tablet.call("POST", "/v1/search", query)["hits"][0]["id"]

    wrong = {kind: sum(first(code) != "r42" for code in codes) for kind, codes in CODES.items()}
    print("searches whose first hit is an unrelated photo:", wrong)
    return any(wrong.values())


staged(main)
