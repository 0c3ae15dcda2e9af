"""The exceptions for the statuses that no system call has."""

import os
from collections.abc import Callable
from typing import Any

from . import _native
from ._types import Location


class RetryError(OSError):
    """The timeout passed. Nothing happened and nothing will."""


class UnknownOutcomeError(TimeoutError):
    """The timeout passed. The mutation applies wholly or not at all; Client.resend tells which."""

    _failure: _native.Failure | None = None
    _repeat_unlock: Callable[[_native.CallOptions], None] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        # The pending mutation belongs to this process, so a pickled copy omits it.
        return super().__reduce__()[:2]  # type: ignore[return-value]


class LockLostError(OSError):
    """A file lock is gone, or an explicit lock that fences this write, which then did not happen."""


_ERROR_TYPES: dict[str, tuple[type[OSError], str]] = {
    "retry": (RetryError, "The call had no effect"),
    "unknown": (UnknownOutcomeError, "The outcome of the mutation is unknown"),
    "lock_lost": (LockLostError, "The lock was lost"),
}


def make_error(failure: _native.Failure, path: Location, new_path: Location | None = None) -> OSError:
    """Return the exception for `failure`. OSError itself selects the subclass of an errno value."""
    error_type, text = _ERROR_TYPES.get(failure.status, (OSError, os.strerror(failure.errno)))
    if failure.message:
        text = f"{text} ({failure.message})"
    error = error_type(failure.errno, text, path, None, new_path)
    if isinstance(error, UnknownOutcomeError):
        error._failure = failure
    return error
