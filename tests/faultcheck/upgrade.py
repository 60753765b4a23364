"""Upgrades a cloud of the release before under local.py's load: the nodes one at a time, and then
the tablets, with writes pending. check.py checks the record.

usage: upgrade.py CELLSYNC_BINARY NEW_FOLDER [SECONDS] [SEED], with CELLSYNC_0_4_0_BIN

Nodes and tablets then fail for SECONDS (40).
"""

import contextlib
import os
import sys
import time

import local  # before numpy, whose threads it limits
from common import KINDS, now

OLD, STAY_S = os.environ["CELLSYNC_0_4_0_BIN"], 10


class Upgrade(local.Run):
    checkers = ("check.py",)

    def declare(self, name, **tablet):
        super().declare(name, **tablet)
        if hasattr(self, "machine"):
            self.machine.binaries[name] = OLD

    def replace(self, name, end, binary):
        end(name)
        self.machine.binaries[name] = binary
        self.machine.start(name)
        self.machine.note("release", name, is_old=binary == OLD)

    def replace_node(self, me, node, binary):
        fault, t0 = me.random.choice(("restart", "kill")), now()
        self.replace(node, self.machine.kill if fault == "kill" else self.machine.stop, binary)
        self.history.write("fault", node, t0, what=fault)
        time.sleep(STAY_S)

    def upgrade_tablet(self, me, name):
        """It is cut off first, if it has a link of its own, so that its writes pile up."""
        end = me.random.choice((self.machine.kill, self.machine.stop))
        tablet = self.config["tablets"][name]
        with self.offline(name) if "link" in tablet else contextlib.nullcontext():
            time.sleep(me.random.uniform(3, 6))
            if "slot" in tablet:
                me.add(name, [f"k{next(me.uids)}" for _ in range(20)], "bulk")
            pending = (me.status_of(name) or {}).get("pending")
            self.replace(name, end, self.config["binary"])
            print(f"        {name} was upgraded with {pending} writes pending", flush=True)
            if tablet.get("large"):  # its leaves are being made again
                [me.search(name, kind=kind) for kind in KINDS * 100]

    def play(self):
        new = self.config["binary"]
        self.machine.binaries = dict.fromkeys((*self.nodes, *self.tablets), OLD)
        self.set_up()
        me = self.me
        self.say("all run the release before")
        self.history.write("began", "test")
        self.clients.open("reads", "office", "churn", "tablets")
        large = self.beside(self.large)
        time.sleep(STAY_S)
        self.say("the nodes are upgraded, and the first goes back once")
        first, *others = me.random.sample(me.nodes, len(me.nodes))
        for node, binary in [(first, new), (first, OLD), (first, new), *((n, new) for n in others)]:
            self.replace_node(me, node, binary)
        self.retrain(me)
        large.join()
        self.say("the tablets are upgraded")
        self.together((self.upgrade_tablet, name) for name in self.lasting)
        self.say("nodes and tablets fail")
        tablets = self.beside(self.fail_tablets, False)
        self.fail_nodes(me, self.seconds)
        self.healing.set()
        tablets.join()
        self.say("all must converge")
        self.audit("first")
        me.audit_log()
        [me.search(self.large_tablet, kind=kind) for kind in KINDS * 100]
        self.audit("last")
        self.inspect_disks()
        self.read_logs()


def main(binary, folder, seconds="40", seed="1"):
    return local.main(binary, folder, seconds, seed, Upgrade)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if 2 < len(sys.argv) < 6 else __doc__)
