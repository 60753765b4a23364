"""Checks a roster of devices, and cuts it into requests that the cloud takes."""

import re
from collections.abc import Iterable, Mapping
from typing import Any

from ._convert import as_names, is_table, to_json
from .errors import InvalidError

Roster = Mapping[str, str | Iterable[str]] | Iterable[tuple[str, str | Iterable[str]]]

_NAME = re.compile(r"(?!\.)[A-Za-z0-9._-]{1,64}")
# A repeat gets its tokens only if it is cut at the same places, so these must stay as they are.
_REQUEST_DEVICES = 10_000
_REQUEST_BYTES = 1_000_000  # It fits nginx's default limit.


def enrolment_requests(
    devices: Roster, replace: bool, first: Mapping[str, Any] | None
) -> list[tuple[list[str], bytes]]:
    """The names and the body of each request."""
    options = {"replace": replace} | ({} if first is None else {"first": first})
    batches: list[dict[str, bytes]] = []
    size = 0
    for name, regions in _checked(devices, replace).items():
        entry = to_json({"name": name, "regions": regions, **options}, "first")
        if not batches or len(batches[-1]) == _REQUEST_DEVICES or size > _REQUEST_BYTES:
            batches.append({})
            size = 0
        batches[-1][name] = entry
        size += len(entry) + 1
    return [(list(batch), b'{"devices":[%b]}' % b",".join(batch.values())) for batch in batches]


def _checked(devices: Roster, replace: bool) -> dict[str, list[str]]:
    if is_table(devices):
        raise InvalidError("a table would give the names of its columns: pass zip(names, regions)")
    checked: dict[str, list[str]] = {}
    for row, pair in enumerate(devices.items() if isinstance(devices, Mapping) else devices):
        if (
            not isinstance(pair, tuple | list)
            or len(pair) != 2
            or not isinstance(pair[1], Iterable)
        ):
            raise InvalidError(f"device {row}: {pair!r} is not a name and its regions")
        name, regions = pair[0], as_names(pair[1])
        if any(isinstance(one, set | frozenset) and len(one) > 1 for one in (devices, pair[1])):
            raise InvalidError("the order of devices and of regions matters, and a set has none")
        for one in (name, *regions):
            if not isinstance(one, str) or not _NAME.fullmatch(one):
                raise InvalidError(
                    f"device {row}: the name {one!r} must have 1 to 64 letters, digits, "
                    "'-', '_' or '.', and not start with '.'"
                )
        if name in checked:
            raise InvalidError(f"device {row}: {name} is named twice")
        if len(set(regions)) < len(regions) or not (regions or replace):
            raise InvalidError(f"device {row}: {name} must have regions, and each only once")
        checked[name] = regions
    return checked
