"""What can go wrong, grouped by what the caller should do about it."""


class Error(Exception):
    """The base of every cellsync error."""


class InvalidError(Error, ValueError):
    """Correct the call. Nothing has changed."""


class ForbiddenError(Error):
    """The id isn't this device's own, or the key doesn't allow the call. Nothing has changed."""


class ConflictError(Error):
    """The key or name is taken, with other content. Nothing has changed."""


class NotFoundError(Error, LookupError):
    """The cloud has no such region, record or device, or `like` names no record."""


class InUseError(Error):
    """The folder is open already, in this process or another."""


class ClosedError(Error):
    """The device was closed, or this process is a fork of the one that opened it."""


class DiskFullError(Error, OSError):
    """Free some space and retry. Search goes on meanwhile."""


class StorageError(Error, OSError):
    """The disk failed. A write may or may not have been saved: retry it with the same keys."""


class SyncTimeoutError(Error, TimeoutError):
    """A sync ran out of time. The next goes on from where it stopped."""


class SyncStoppedError(Error):
    """A sync was cancelled or used up its bytes. The next goes on from where it stopped."""


class CloudError(Error):
    """The cloud refused the device, failed, or couldn't be reached."""
