"""Offline vector search that keeps its index in step with a central copy.

A `Device` is a tablet's index. `cellsync.cloud.Cloud` is a client of the cloud's admin API.
"""

from . import _convert  # noqa: F401 - An exit during an import by native code could abort the app.
from ._native import (
    VERSION,
    Conflict,
    Counted,
    Device,
    Exported,
    Found,
    Page,
    Progress,
    Record,
    Status,
    file_name,
)
from .errors import (
    ClosedError,
    CloudError,
    ConflictError,
    DiskFullError,
    Error,
    ForbiddenError,
    InUseError,
    InvalidError,
    NotFoundError,
    StorageError,
    SyncStoppedError,
    SyncTimeoutError,
)

__version__ = VERSION
__all__ = [
    "ClosedError",
    "CloudError",
    "Conflict",
    "ConflictError",
    "Counted",
    "Device",
    "DiskFullError",
    "Error",
    "Exported",
    "ForbiddenError",
    "Found",
    "InUseError",
    "InvalidError",
    "NotFoundError",
    "Page",
    "Progress",
    "Record",
    "Status",
    "StorageError",
    "SyncStoppedError",
    "SyncTimeoutError",
    "file_name",
]
