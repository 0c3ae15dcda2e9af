"""A client of the Fieldlock metadata service, with the names and errors of the os module."""

from ._client import Client, make_temporary_path
from ._errors import LockLostError, RetryError, UnknownOutcomeError
from ._native import StatResult
from ._native import version as __version__
from ._types import NO_LIMIT, DirEntry, Groups, Location, OwnerUsage, Quota, Totals, Usage

__all__ = [
    "Client",
    "DirEntry",
    "Groups",
    "Location",
    "LockLostError",
    "NO_LIMIT",
    "OwnerUsage",
    "Quota",
    "RetryError",
    "StatResult",
    "Totals",
    "UnknownOutcomeError",
    "Usage",
    "__version__",
    "make_temporary_path",
]
