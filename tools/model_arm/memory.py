"""How long an in-order core waits for what its first-level cache lacks. Times are in nanoseconds.

The sizes are a small tablet's, and all caches start empty, as they are beside a sync.
"""

from collections import OrderedDict, deque

LINE_BYTES = 64
CACHE_LINES = 512 * 1024 // LINE_BYTES
CACHE_NS = 12.0
DRAM_NS = 150.0
FETCHES_IN_FLIGHT = 8
"""A prefetch beyond these waits for the oldest."""
STREAM_LINES = 4
"""After three misses in a row, the hardware fetches this far ahead."""
PAGE_BYTES = 4096
TLB_PAGES = 1024
PAGE_TABLE_ENTRY_BYTES = 8


class Memory:
    """One core's view of it. Each method takes the time, and returns when the core can go on."""

    def __init__(self) -> None:
        self.line_ns = 0.0
        """The time between two lines, at this core's bandwidth."""
        self.fetched_bytes = 0
        self.arrivals: OrderedDict[int, float] = OrderedDict()
        self.in_flight = deque([0.0] * FETCHES_IN_FLIGHT, FETCHES_IN_FLIGHT)
        self.prefetched: set[int] = set()
        self.streamed: set[int] = set()
        self.pages: OrderedDict[int, None] = OrderedDict()

    def load(self, now: float, address: int) -> float:
        now, line = self._translate(now, address), address // LINE_BYTES
        is_miss = line not in self.arrivals or line in self.streamed
        arrival = self._fetch(now, line)
        self.streamed.discard(line)
        if is_miss and line - 1 in self.arrivals and line - 2 in self.arrivals:
            for ahead in range(line + 1, line + 1 + STREAM_LINES):
                if ahead not in self.arrivals:
                    self._fetch(now, ahead)
                    self.streamed.add(ahead)
        if line in self.prefetched:
            self.prefetched.remove(line)
            return max(now, arrival)
        return max(now + CACHE_NS, arrival)

    def prefetch(self, now: float, address: int) -> float:
        """A store is timed in the same way, since the core doesn't wait for its line either."""
        now, line = self._translate(now, address), address // LINE_BYTES
        if line not in self.arrivals:
            now = max(now, self.in_flight[0])
        self._fetch(now, line)
        self.prefetched.add(line)
        return now

    def _fetch(self, now: float, line: int) -> float:
        if line in self.arrivals:
            self.arrivals.move_to_end(line)
            return self.arrivals[line]
        arrival = max(now + DRAM_NS, self.in_flight[-1] + self.line_ns)
        self.arrivals[line] = arrival
        self.in_flight.append(arrival)
        self.fetched_bytes += LINE_BYTES
        if len(self.arrivals) > CACHE_LINES:
            self.prefetched.discard(self.arrivals.popitem(last=False)[0])
        return arrival

    def _translate(self, now: float, address: int) -> float:
        """A miss in the TLB costs a load of the page's entry. Those lines have negative numbers."""
        page = address // PAGE_BYTES
        if page in self.pages:
            self.pages.move_to_end(page)
            return now
        self.pages[page] = None
        if len(self.pages) > TLB_PAGES:
            self.pages.popitem(last=False)
        return max(now + CACHE_NS, self._fetch(now, ~(page * PAGE_TABLE_ENTRY_BYTES // LINE_BYTES)))
