"""The store takes requests and answers none, while a tablet has captures to send. The nodes then
look slow rather than down, so the tablet keeps probing them on new connections. Over TLS each costs
about 5 KB. It takes two and a half minutes.

Right: after 90 s of that, at most 15 connections a minute, as for a balancer with no nodes.
"""

import threading
import time

from bucket import node_on, staged, vectors
from link import Link


def main(rig, bucket):
    nodes = [node_on(rig, "s3://bucket/live") for _ in range(3)]
    nodes[0].upsert("r", ["a"], vectors(1))
    links = [Link(node.port) for node in nodes]
    tablet = rig.tablet("t", ",".join(link.url for link in links), flags=())
    tablet.sync()

    never = threading.Event()
    bucket.hook = lambda _: never.wait()
    tablet.add(vectors(500, seed=1))
    time.sleep(90)
    before = sum(link.connections for link in links)
    time.sleep(60)
    late = sum(link.connections for link in links) - before
    print(f"{late} connections in a minute")
    return late > 15


staged(main)
