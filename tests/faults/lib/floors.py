"""A node that lives through days until its log has been collected. Needs faketime."""

import time

from boots import faketime_library


def use_own_clock(rig):
    """Gives the rig's later nodes and commands one clock, and returns what moves it half a day."""
    clock, steps = rig.dir / "clock", iter(range(1, 200))
    clock.write_text("+0\n")
    rig.env |= {
        "LD_PRELOAD": faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }

    def pass_half_a_day():
        (rig.dir / "next").write_text(f"+{next(steps) * 43200}\n")
        (rig.dir / "next").replace(clock)
        time.sleep(1.1)

    return pass_half_a_day


def floors(store):
    """Those of the log of region r, oldest first."""
    return sorted(store.glob("regions/r/floors/" + "?" * 16))
