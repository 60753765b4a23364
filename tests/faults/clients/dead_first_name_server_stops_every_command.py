"""No command reaches the cloud while each look-up of its name takes five seconds.

That is what glibc takes when the first name server of resolv.conf is down, and the second answers.
Other programs are then only slow. The commands allow 5 s for connecting, that includes the look-up,
and each retry looks the name up again. So not even `revoke` gets through. The client of the bucket
has the same limit. A small library stands in for the resolver, so this needs a C compiler.

Right: the command succeeds, as Python's `Cloud` and a tablet do. With CONTROL=1 a look-up takes 0.1
s.
"""

import os
import subprocess

from bucket import attempt, last_line, staged, vectors

CONTROL = os.environ.get("CONTROL") == "1"
SLOW_LOOKUP = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints,
                struct addrinfo **found) {
    if (name && !strcmp(name, "localhost")) usleep(atoi(getenv("LOOKUP_MS")) * 1000);
    return ((typeof(getaddrinfo) *)dlsym(RTLD_NEXT, "getaddrinfo"))(name, port, hints, found);
}
"""


def slow_lookups(rig, ms):
    """The environment in which looking up `localhost` takes that long."""
    library = rig.dir / "slow.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-o", library, "-", "-ldl"]
    subprocess.run(command, input=SLOW_LOOKUP, text=True, check=True)
    return {"LD_PRELOAD": str(library), "LOOKUP_MS": str(ms)}


def main(rig, _):
    node = rig.node()
    node.upsert("r", ["a"], vectors(1))
    rig.cli("enroll", "lost", "--region", "r")
    env = slow_lookups(rig, 100 if CONTROL else 5050)
    url = f"http://localhost:{node.port}"
    status, text = attempt(rig, "revoke", "lost", "--url", url, limit_s=120, **env)
    print(f"revoke ends with {status}: {last_line(text)}")
    return status != 0


staged(main)
