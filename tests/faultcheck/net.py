"""Loopback proxies in a process of their own. All traffic between nodes, and from tablets to
nodes, passes them."""

import asyncio
import contextlib
import multiprocessing
import os
import random
import socket
import threading
from pathlib import Path
from types import SimpleNamespace

from common import now

_reserved = []


def reserve_port():
    """A port that stays ours while its server is down, and then refuses connections."""
    holder = socket.socket()
    holder.bind(("127.0.0.1", 0))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    _reserved.append(holder)
    return holder.getsockname()[1]


def nodes_by_port(pids):
    """The local ports of the nodes' own connections. Any other caller is a tablet."""
    owners = {}
    for name, pid in pids.items():
        with contextlib.suppress(OSError):
            for fd in os.listdir(f"/proc/{pid}/fd"):  # noqa: PTH208
                with contextlib.suppress(OSError):
                    owners[os.readlink(f"/proc/{pid}/fd/{fd}")] = name  # noqa: PTH115
    rows = (
        line.split() for line in Path("/proc/net/tcp").read_text().splitlines() if " 01 " in line
    )
    return {
        (int(row[1][-4:], 16), int(row[2][-4:], 16)): name
        for row in rows
        if (name := owners.get(f"socket:[{row[9]}]"))
    }


class Proxies:
    def __init__(self, nodes, history):
        self.nodes, self.history, self.loop = nodes, history, asyncio.get_running_loop()
        self.routes = []
        self.pids, self.listeners, self.links, self.cuts, self.open = {}, {}, {}, {}, set()

    # Commands.

    def advertise(self, nodes):
        """Each node's `front` is the address that it advertises."""
        self.nodes = nodes
        self.routes = [route for route in self.routes if route[0]] + [
            (None, name, node["front"]) for name, node in nodes.items()
        ]

    def up(self, node, pid):
        self.pids[node] = pid
        for source, to, port in self.routes:
            if to in self.pids and port not in self.listeners:
                listener = socket.create_server(("127.0.0.1", port), backlog=512)
                if source:
                    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
                listener.setblocking(False)
                self.listeners[port] = listener
                self.loop.add_reader(listener, self.accept, listener, source, to)

    def down(self, node):
        """A dead node's address refuses connections."""
        self.pids.pop(node, None)
        for _, to, port in self.routes:
            if to == node and port in self.listeners:
                with self.listeners.pop(port) as listener:
                    self.loop.remove_reader(listener)

    def link(self, tablet, ports, rate, cut_every, delay=0):
        """Gives a tablet its own link, of `rate` bytes a second and `delay` seconds each way,
        which is cut every so many bytes."""
        self.links[tablet] = SimpleNamespace(
            rate=rate, cut_every=cut_every, delay=delay, free=[0, 0], carried=[0, 0], cuts=0
        )
        self.routes += [(tablet, node, port) for node, port in ports.items()]
        for node, pid in list(self.pids.items()):
            self.up(node, pid)

    def cut(self, name, pairs, silent):
        """Parts (source, node) pairs. A silent cut holds the bytes until it heals, and any other
        resets."""
        self.cuts[name] = set(pairs), silent
        for connection in list(self.open) if not silent else ():
            if (connection.source, connection.to) in pairs:
                connection.close()

    def heal(self, name):
        self.cuts.pop(name, None)

    def counts(self):
        return {
            tablet: {"down": link.carried[1], "cuts": link.cuts}
            for tablet, link in self.links.items()
        }

    # Traffic.

    async def identify(self):
        """Finds out who has called the nodes' advertised addresses."""
        while True:
            if unknown := [connection for connection in self.open if connection.source is None]:
                found = await self.loop.run_in_executor(None, nodes_by_port, dict(self.pids))
                for connection in unknown:
                    connection.source = found.get(
                        (connection.port, self.nodes[connection.to]["front"]), "tablets"
                    )
            await asyncio.sleep(0.02 if self.cuts else 0.5)

    async def watch(self):
        """A delay of the proxies' own making is not the product's."""
        while True:
            t0 = now() + 0.02
            await asyncio.sleep(0.02)
            if now() - t0 > 0.1:
                self.history.write("late", "proxy", t0)

    def accept(self, listener, source, to):
        with contextlib.suppress(OSError):
            near, (_, port) = listener.accept()
            self.open.add(connection := Connection(self, near, source, to, port))
            connection.task = self.loop.create_task(connection.carry())


class Connection:
    def __init__(self, proxies, near, source, to, port):
        self.proxies, self.loop, self.near, self.far = proxies, proxies.loop, near, socket.socket()
        self.source, self.to, self.port, self.link = source, to, port, proxies.links.get(source)

    def close(self):
        for end in (self.near, self.far):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    async def carry(self):
        with self.near, self.far, contextlib.suppress(OSError):
            for end in (self.near, self.far):
                end.setblocking(False)
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self.passage()
            await self.loop.sock_connect(
                self.far, ("127.0.0.1", self.proxies.nodes[self.to]["port"])
            )
            await asyncio.gather(
                self.pump(self.near, self.far, 0), self.pump(self.far, self.near, 1)
            )
        self.proxies.open.discard(self)

    async def passage(self):
        """Waits out a silent cut."""
        while cuts := list(self.proxies.cuts.values()):
            if self.source is None:
                if not any(
                    to == self.to and by not in self.proxies.links
                    for pairs, _ in cuts
                    for by, to in pairs
                ):
                    return
                t0 = now()
                while self.source is None:
                    await asyncio.sleep(0.01)
                if now() - t0 > 0.3:
                    self.proxies.history.write("late", "proxy", t0)
            keys = {(self.source, self.to)} | ({("tablets", self.to)} if self.link else set())
            modes = [silent for pairs, silent in cuts if pairs & keys]
            if not modes:
                return
            if not all(modes):
                raise ConnectionResetError
            await asyncio.sleep(0.2)

    async def pump(self, source, sink, way):
        link, on_the_way = self.link, None

        async def deliver(data, due, earlier):
            await asyncio.sleep(due - self.loop.time())
            await earlier if earlier else None
            with contextlib.suppress(OSError):
                await self.loop.sock_sendall(sink, data)

        with contextlib.suppress(OSError):
            while True:
                data = await self.loop.sock_recv(
                    source, min(link.rate // 8, 65536) if link else 65536
                )
                await self.passage()
                if not data:
                    break
                if link:
                    due = link.free[way] = (
                        max(link.free[way], self.loop.time() - 0.02) + len(data) / link.rate
                    )
                    await asyncio.sleep(due - self.loop.time())
                    link.carried[way] += len(data)
                    if random.random() * link.cut_every < len(data) and link.cut_every:
                        link.cuts += 1
                        await self.loop.sock_sendall(sink, data[: random.randrange(len(data))])
                        break
                if link and link.delay:
                    on_the_way = self.loop.create_task(
                        deliver(data, self.loop.time() + link.delay, on_the_way)
                    )
                else:
                    await self.loop.sock_sendall(sink, data)
        if on_the_way:
            await asyncio.wait([on_the_way], timeout=link.delay + 1)
            on_the_way.cancel()
        self.close()


class Net:
    """Calls the commands of `Proxies`, from any thread."""

    def __init__(self, nodes, history):
        (self.pipe, theirs), self.lock = multiprocessing.Pipe(), threading.Lock()

        async def serve():
            self.pipe.close()
            proxies = Proxies(nodes, history)

            def obey():
                try:
                    command, args = theirs.recv()
                except EOFError:
                    os._exit(0)
                theirs.send(getattr(proxies, command)(*args))

            proxies.loop.add_reader(theirs, obey)
            await asyncio.gather(proxies.identify(), proxies.watch())

        self.process = multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(serve()), daemon=True
        )
        self.process.start()

    def __call__(self, command, *args):
        with self.lock:
            self.pipe.send((command, args))
            return self.pipe.recv()
