"""One session of the client library, with the names of the os module."""

import contextlib
import copy
import errno
import functools
import io
import math
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from stat import S_IFIFO
from typing import BinaryIO, TypeVar

from . import _native
from ._errors import RetryError, UnknownOutcomeError, make_error
from ._native import StatResult
from ._types import DirEntry, Groups, Location, Name, OwnerUsage, Quota, Totals, Usage

_Reply = TypeVar("_Reply")

_PAGE_ENTRY_COUNT = 1000
_MAX_TIMEOUT_SECONDS = 30 * 86400
_REPEATED_RELEASE_SECONDS = 0.1
_MAX_BYTE_COUNT = 2**64 - 1
_XATTR_CONDITIONS = {
    0: _native.XattrCondition.any,
    os.XATTR_CREATE: _native.XattrCondition.create,
    os.XATTR_REPLACE: _native.XattrCondition.replace,
}


def make_temporary_path(final_path: str | bytes | os.PathLike[str]) -> str:
    """Return a random hidden path beside `final_path` and on its shard, which makes the rename to it cheaper."""
    return os.fsdecode(_native.make_temporary_path(os.fsencode(final_path)))


class Client:
    """A session: a connection, a lease and a cache. It is thread-safe, and connects on first use.

    `config_path` names a client.toml and defaults to $FIELDLOCK_CONFIG. `uid` and `gid` default to the effective
    ids of the process. `supplementary_gids` defaults to those of the process, or to none if `uid` or `gid` is
    given. `timeout` is in seconds and applies to each call.
    """

    def __init__(
        self,
        config_path: Name | None = None,
        *,
        uid: int | None = None,
        gid: int | None = None,
        supplementary_gids: Iterable[int] | None = None,
        timeout: float = 30.0,
        max_cached_grant_count: int | None = None,
    ) -> None:
        if config_path is None:
            config_path = os.environ.get("FIELDLOCK_CONFIG")
        if not config_path:
            raise ValueError("pass config_path or set FIELDLOCK_CONFIG")
        if supplementary_gids is None:
            supplementary_gids = os.getgroups() if uid is None and gid is None else []
        self._uid = os.geteuid() if uid is None else uid
        self._gid = os.getegid() if gid is None else gid
        self._supplementary_gids = list(supplementary_gids)
        self._options = self._make_options(timeout)
        self._timeout = timeout
        self._session = _native.Session(config_path, max_cached_grant_count)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.close()

    def close(self) -> None:
        """Release the session's locks and grants. Later calls raise ValueError."""
        self._session.close()

    def with_timeout(self, timeout: float) -> "Client":
        """Return a view of the same session whose calls have `timeout` seconds."""
        view = copy.copy(self)
        view._options = self._make_options(timeout)
        view._timeout = timeout
        return view

    def create(self, path: Location, mode: int = 0o644) -> int:
        """Create an empty file, exclusively, and return its inode number. No umask applies."""
        return self._call(_native.make_create(path, mode), path)

    def mknod(self, path: Location, mode: int = 0o600, device: int = 0) -> int:
        """Create a file, FIFO, socket or device, by the type bits of `mode`, and return its inode number."""
        return self._call(_native.make_mknod(path, mode, device), path)

    def mkfifo(self, path: Location, mode: int = 0o644) -> int:
        """Create a FIFO and return its inode number."""
        return self.mknod(path, mode | S_IFIFO)

    def mkdir(self, path: Location, mode: int = 0o755, *, fragment_count: int = 0, server_count: int = 0) -> int:
        """Create a directory and return its inode number. The counts set its initial layout."""
        return self._call(_native.make_mkdir(path, mode, fragment_count, server_count), path)

    def makedirs(self, path: Name, mode: int = 0o755, exist_ok: bool = False) -> None:
        """Create a directory and its missing ancestors, which get mode 0o755."""
        try:
            try:
                self.mkdir(path, mode)
            except FileNotFoundError:
                parent = os.path.dirname(os.fsdecode(path).rstrip("/"))
                if not parent:
                    raise
                self.makedirs(parent, exist_ok=True)
                self.mkdir(path, mode)
        except FileExistsError:
            if not exist_ok or not self.stat(path, groups=Groups.NONE).is_dir():
                raise

    def symlink(self, target: Name, path: Location) -> int:
        """Create a symlink at `path` and return its inode number."""
        return self._call(_native.make_symlink(path, os.fsencode(target)), path)

    def link(self, path: Location, new_path: Location) -> None:
        """Add the name `new_path` to the inode at `path`. A symlink at `path` is not followed."""
        self._call(_native.make_link(path, new_path), path, new_path)

    def rename(self, path: Location, new_path: Location, *, no_replace: bool = False, exchange: bool = False) -> None:
        """Move a name atomically. With `no_replace`, an existing `new_path` raises FileExistsError.

        With `exchange`, the two names must exist, and are swapped.
        """
        self._call(_native.make_rename(path, new_path, no_replace, exchange), path, new_path)

    def unlink(self, path: Location) -> None:
        """Remove a name that is not a directory."""
        self._call(_native.make_unlink(path), path)

    remove = unlink

    def rmdir(self, path: Location) -> None:
        """Remove an empty directory."""
        self._call(_native.make_rmdir(path), path)

    def stat(self, path: Location, *, groups: Groups = Groups.ALL, follow_symlinks: bool = True) -> StatResult:
        """Return the fields of `groups`. Reading any other field raises AttributeError."""
        return self._call(_native.make_stat(path, groups, follow_symlinks), path)

    def lstat(self, path: Location, *, groups: Groups = Groups.ALL) -> StatResult:
        """Like stat, but do not follow a final symlink."""
        return self.stat(path, groups=groups, follow_symlinks=False)

    def access(self, path: Location, mode: int) -> bool:
        """Return whether `path` exists and permits `mode`. A failure to get an answer raises OSError."""
        reply = self._session.execute(_native.make_access(path, mode), self._options)
        # An EACCES with a message comes from TLS authentication, not from the path.
        if reply is not None and (reply.message or reply.status == "EINVAL"):
            raise make_error(reply, path)
        return reply is None

    def wait(self, path: Location, timeout: float | None = None, *, follow_symlinks: bool = True) -> None:
        """Return once `path` exists. Raise FileNotFoundError after `timeout` seconds, by default the client's."""
        client = self if timeout is None else self.with_timeout(timeout)
        client._call(_native.make_wait(path, follow_symlinks), path)

    def readlink(self, path: Location) -> str:
        """Return the target of a symlink."""
        return self._call(_native.make_readlink(path), path)

    def scandir(self, path: Location, *, groups: Groups = Groups.NONE) -> Iterator[DirEntry]:
        """Yield the entries of a directory with the fields of `groups`, in no particular order."""
        # A rename could bind the path to another directory between two pages.
        directory = self.stat(path, groups=Groups.NONE).st_ino
        deadline = time.monotonic() + self._timeout
        cursor: str | None = ""
        while cursor is not None:
            request = _native.make_list(directory, cursor, _PAGE_ENTRY_COUNT, groups)
            try:
                entries, cursor = self._call(request, path)
            except OSError as error:
                if error.errno == errno.ESTALE:
                    # The directory was removed or replaced, so it was empty. os.scandir also ends there.
                    return
                if error.errno != errno.EACCES or time.monotonic() >= deadline:
                    raise
            else:
                yield from map(DirEntry._make, entries)
                deadline = time.monotonic() + self._timeout
                continue
            # The directory may have moved out of a single user's reach, so the path decides.
            self._call(_native.make_access(path, os.R_OK | (os.X_OK if groups else 0)), path)
            previous_directory, directory = directory, self.stat(path, groups=Groups.NONE).st_ino
            if cursor and directory != previous_directory:
                raise OSError(errno.ESTALE, "The directory was replaced during the listing", path)

    def listdir(self, path: Location) -> list[str]:
        """Return the names in a directory, in no particular order."""
        return [entry.name for entry in self.scandir(path)]

    def get_totals(self, path: Location) -> Totals:
        """Return the recursive totals of a directory, which trail recent changes."""
        return Totals(*self._call(_native.make_totals(path), path))

    def set_quota(self, path: Location, *, file_limit: int | None = None, byte_limit: int | None = None) -> None:
        """Create or change a directory's quota. None keeps a limit, and NO_LIMIT removes it."""
        self._call(_native.make_set_quota(path, file_limit, byte_limit), path)

    def remove_quota(self, path: Location) -> None:
        """Remove a directory's quota, if it has one."""
        self._call(_native.make_remove_quota(path), path)

    def get_quotas(self, path: Location) -> list[Quota]:
        """Return the quotas that apply to `path`, from the innermost on."""
        return [Quota(*fields) for fields in self._call(_native.make_get_quota(path), path)]

    def list_quotas(self, path: Location = "/") -> list[Quota]:
        """Return the quotas of a directory and of all beneath it."""
        return [Quota(*fields) for fields in self._call(_native.make_list_quotas(path), path)]

    def get_usage(self) -> Usage:
        """Return the usage of the whole namespace by user and by group."""
        users, groups, is_counting = self._call(_native.make_get_usage("/"), "/")
        return Usage(
            {uid: OwnerUsage(*counts) for uid, *counts in users},
            {gid: OwnerUsage(*counts) for gid, *counts in groups},
            is_counting,
        )

    def chmod(self, path: Location, mode: int) -> None:
        """Set the permission bits."""
        self._call(_native.make_chmod(path, mode), path)

    def set_acl(self, path: Location, acl: str, *, default: bool = False) -> None:
        """Replace the access ACL or the default ACL with one like "u::rw,u:1000:r,g::r,o::-". "" removes it."""
        self._call(_native.make_set_acl(path, acl, default), path)

    def chown(self, path: Location, uid: int, gid: int, *, follow_symlinks: bool = True) -> None:
        """Set the owner and the group. -1 leaves an id unchanged."""
        new_uid, new_gid = (None if number == -1 else number for number in (uid, gid))
        self._call(_native.make_chown(path, new_uid, new_gid, follow_symlinks), path)

    def truncate(self, path: Location, length: int) -> None:
        """Set the size of a file."""
        self._call(_native.make_set_size(path, length), path)

    def utime(
        self,
        path: Location,
        times: tuple[float, float] | None = None,
        *,
        ns: tuple[int, int] | None = None,
        follow_symlinks: bool = True,
    ) -> None:
        """Set the access and modification times from `times` in seconds, from `ns`, or to the current time."""
        if times is not None:
            if ns is not None:
                raise ValueError("pass either times or ns, not both")
            ns = (_convert_to_ns(times[0]), _convert_to_ns(times[1]))
        atime_ns, mtime_ns = (None, None) if ns is None else ns
        self._call(_native.make_set_times(path, atime_ns, mtime_ns, follow_symlinks), path)

    def setxattr(self, path: Location, attribute: Name, value: bytes, flags: int = 0) -> None:
        """Set an extended attribute. `flags` is 0, os.XATTR_CREATE or os.XATTR_REPLACE."""
        if flags not in _XATTR_CONDITIONS:
            raise ValueError(f"flags is {flags}; it must be 0, os.XATTR_CREATE or os.XATTR_REPLACE")
        self._call(_native.make_set_xattr(path, os.fsencode(attribute), value, _XATTR_CONDITIONS[flags]), path)

    def getxattr(self, path: Location, attribute: Name) -> bytes:
        """Return the value of an extended attribute."""
        return self._call(_native.make_get_xattr(path, os.fsencode(attribute)), path)

    def listxattr(self, path: Location) -> list[str]:
        """Return the names of the extended attributes."""
        return self._call(_native.make_list_xattr(path), path)

    def removexattr(self, path: Location, attribute: Name) -> None:
        """Remove an extended attribute."""
        self._call(_native.make_remove_xattr(path, os.fsencode(attribute)), path)

    def read(self, path: Location, offset: int = 0, length: int | None = None) -> bytes:
        """Return the bytes of a file from `offset` on: at most `length`, or all."""
        return _get_reply(self._session.read(path, *_convert_range(offset, length), self._options), path)

    def read_to(self, descriptor: int, path: Location, offset: int = 0, length: int | None = None) -> int:
        """Like read, but write the bytes to a file descriptor as they arrive, and return their count."""
        reply = self._session.read_to(descriptor, path, *_convert_range(offset, length), self._options)
        return _get_reply(reply, path)

    def publish(
        self,
        path: Location,
        data: bytes | bytearray | memoryview | BinaryIO,
        mode: int = 0o644,
        *,
        uid: int | None = None,
        gid: int | None = None,
        mtime_ns: int | None = None,
        xattrs: Mapping[str, bytes] | None = None,
        no_replace: bool = False,
    ) -> int:
        """Create a file with its bytes and attributes, name it atomically, and return its inode number.

        It replaces any non-directory, unless `no_replace` is set. A `data` that is an open file is read from its
        position on.
        """
        encoded_xattrs = {os.fsencode(name): value for name, value in (xattrs or {}).items()}
        attributes = _native.PublishOptions(mode, uid, gid, mtime_ns, encoded_xattrs, no_replace)
        return _get_reply(self._session.publish(path, _convert_source(data), attributes, self._options), path)

    @contextlib.contextmanager
    def lock(self, path: Location, groups: Groups = Groups.SIMPLE, *, shared: bool = False) -> Iterator[int]:
        """Hold an explicit lock on `groups` during a with block, and yield its fencing token.

        The lock belongs to the session, so it does not exclude threads that share this client. Blocks may overlap on
        one inode, and each keeps its lock and its fence until it ends.
        """
        scope = _native.make_lock_scope()
        request = _native.make_lock(path, groups, not shared, scope)
        with self._release_at_exit(lambda view: view._call(_native.make_scoped_unlock(scope), path)):
            yield self._call(request, path)

    def unlock(self, path: Location, groups: Groups = Groups.SIMPLE) -> None:
        """Release an explicit lock that no with block holds, such as one that resend acquired."""
        self._call(_native.make_unlock(path, groups), path)

    def flock(
        self, path: Location, *, shared: bool = False, blocking: bool = True
    ) -> contextlib.AbstractContextManager[Callable[[], float]]:
        """Hold the lock of flock(2) on a file during a with block. Each block is an owner of its own.

        A conflict raises BlockingIOError: at once, or with `blocking` at the timeout. The block gets a function
        that returns the seconds for which the lock is certain to last. That function and the end of the block
        raise LockLostError if the lock was lost.
        """
        return self._hold_file_lock(path, 0, 0, is_flock=True, shared=shared, blocking=blocking)

    def lockf(
        self, path: Location, length: int = 0, start: int = 0, *, shared: bool = False, blocking: bool = True
    ) -> contextlib.AbstractContextManager[Callable[[], float]]:
        """Like flock, for the byte-range lock of fcntl(2). A `length` of 0 covers every offset from `start` on."""
        if min(length, start) < 0:
            raise ValueError(f"length is {length} and start is {start}; neither may be negative")
        return self._hold_file_lock(path, start, length, is_flock=False, shared=shared, blocking=blocking)

    def resend(self, error: UnknownOutcomeError) -> int | None:
        """Apply the mutation of `error` once, and return or raise its first result."""
        if error._failure is None:
            raise ValueError("error was not raised in this process")
        if error._repeat_unlock is not None:
            error._repeat_unlock(self._options)
            return None
        reply = self._session.resend(error._failure, self._options)
        if isinstance(reply, _native.Failure):
            raise make_error(reply, error.filename, error.filename2)
        return reply

    def create_many(self, paths: Iterable[Location], mode: int = 0o644) -> list[int | OSError]:
        """Create files concurrently. Return the inode number or the error of each path, in order."""
        return self._call_many(paths, lambda path: _native.make_create(path, mode))

    def mkdir_many(self, paths: Iterable[Location], mode: int = 0o755) -> list[int | OSError]:
        """Create directories concurrently. Return the inode number or the error of each path, in order."""
        return self._call_many(paths, lambda path: _native.make_mkdir(path, mode, 0, 0))

    def stat_many(
        self, paths: Iterable[Location], *, groups: Groups = Groups.ALL, follow_symlinks: bool = True
    ) -> list[StatResult | OSError]:
        """Stat concurrently. Return the result or the error of each path, in order."""
        return self._call_many(paths, lambda path: _native.make_stat(path, groups, follow_symlinks))

    def chmod_many(self, paths: Iterable[Location], mode: int) -> list[OSError | None]:
        """Set permission bits concurrently. Return None or the error of each path, in order."""
        return self._call_many(paths, lambda path: _native.make_chmod(path, mode))

    def unlink_many(self, paths: Iterable[Location]) -> list[OSError | None]:
        """Remove names concurrently. Return None or the error of each path, in order."""
        return self._call_many(paths, _native.make_unlink)

    @contextlib.contextmanager
    def _hold_file_lock(
        self, path: Location, start: int, length: int, *, is_flock: bool, shared: bool, blocking: bool
    ) -> Iterator[Callable[[], float]]:
        deadline = time.monotonic() + self._timeout
        inode = self.stat(path, groups=Groups.NONE).st_ino
        lock = _native.FileLock(inode, start, length, is_flock)

        def set_mode(mode: _native.FileLockMode, options: _native.CallOptions) -> None:
            failure = self._session.set_file_lock(lock, mode, blocking, options)
            if failure is not None and failure.status == "EBUSY":
                raise BlockingIOError(errno.EAGAIN, f"{failure.message}: {path!r}")
            if failure is None:
                return
            error = make_error(failure, path)
            if isinstance(error, UnknownOutcomeError):
                if mode != _native.FileLockMode.unlocked:
                    raise RetryError(errno.EAGAIN, "The call had no effect; the session undoes a late grant", path)
                error._repeat_unlock = functools.partial(set_mode, mode)
            raise error

        def confirm_lock() -> float:
            reply = self._session.confirm_file_locks(lock, self._options)
            if isinstance(reply, _native.Failure):
                raise make_error(reply, path)
            return reply

        with self._release_at_exit(lambda view: set_mode(_native.FileLockMode.unlocked, view._options)):
            view = self
            while True:
                try:
                    set_mode(_native.FileLockMode.shared if shared else _native.FileLockMode.exclusive, view._options)
                    break
                except OSError as error:
                    if error.errno not in (errno.ESTALE, errno.EACCES):
                        raise
                    stale_error = error
                # The inode may have been removed, or moved out of reach. The path may name another one by now.
                remaining_seconds = deadline - time.monotonic()
                if remaining_seconds <= 0:
                    raise BlockingIOError(errno.EAGAIN, f"the file was replaced until the timeout: {path!r}")
                view = self.with_timeout(remaining_seconds)
                stale_inode, inode = inode, view.stat(path, groups=Groups.NONE).st_ino
                if inode == stale_inode:
                    raise stale_error
                lock = _native.FileLock(inode, start, length, is_flock)
            yield confirm_lock

    @contextlib.contextmanager
    def _release_at_exit(self, release_lock: Callable[["Client"], None]) -> Iterator[None]:
        """Enclose a lock's acquisition too, because an interrupted call may still acquire the lock.

        The error of `release_lock` never replaces that of the block. The session completes an unanswered release.
        """
        is_released = False
        try:
            try:
                yield
            except BaseException:
                with contextlib.suppress(OSError, ValueError):
                    release_lock(self)
                    is_released = True
                raise
            if not self._session.is_inherited():
                release_lock(self)
            is_released = True
        finally:
            # A signal handler may have raised before the release reached the session.
            if not is_released:
                with contextlib.suppress(OSError, ValueError):
                    release_lock(self.with_timeout(_REPEATED_RELEASE_SECONDS))

    def _make_options(self, timeout: float) -> _native.CallOptions:
        if not timeout > 0:
            raise ValueError(f"timeout is {timeout}; it must be positive")
        timeout_ms = math.ceil(min(timeout, _MAX_TIMEOUT_SECONDS) * 1000)
        return _native.CallOptions(self._uid, self._gid, self._supplementary_gids, timeout_ms)

    def _call(self, request: "_native.Request[_Reply]", path: Location, new_path: Location | None = None) -> _Reply:
        reply = self._session.execute(request, self._options)
        return _get_reply(reply, path, new_path)

    def _call_many(
        self, paths: Iterable[Location], make_request: Callable[[Location], "_native.Request[_Reply]"]
    ) -> list[_Reply | OSError]:
        if isinstance(paths, (str, bytes)):
            raise TypeError("paths must be an iterable of paths, not one path")
        path_list = list(paths)
        replies = self._session.execute_batch(map(make_request, path_list), self._options)
        return [
            make_error(reply, path) if isinstance(reply, _native.Failure) else reply
            for path, reply in zip(path_list, replies)
        ]


def _get_reply(reply: "_Reply | _native.Failure", path: Location, new_path: Location | None = None) -> _Reply:
    if isinstance(reply, _native.Failure):
        raise make_error(reply, path, new_path)
    return reply


def _convert_range(offset: int, length: int | None) -> tuple[int, int]:
    if min(offset, length or 0) < 0:
        raise ValueError(f"offset is {offset} and length is {length}; neither may be negative")
    return min(offset, _MAX_BYTE_COUNT), _MAX_BYTE_COUNT if length is None else min(length, _MAX_BYTE_COUNT)


def _convert_source(data: bytes | bytearray | memoryview | BinaryIO) -> bytes | int:
    """Return the bytes, or a descriptor whose position is that of the file object."""
    if isinstance(data, (bytes, bytearray, memoryview)):
        return bytes(data)
    if not hasattr(data, "read"):
        raise TypeError(f"data is a {type(data).__name__}; it must be bytes or a binary file")
    # The descriptor of any other object, such as a GzipFile, need not have the bytes that it reads.
    if not isinstance(getattr(data, "raw", data), io.FileIO) or not data.seekable():
        return bytes(data.read())
    position = data.tell()
    data.flush()
    os.lseek(data.fileno(), position, os.SEEK_SET)
    return data.fileno()


def _convert_to_ns(seconds: float) -> int:
    # The product of the whole value would exceed the precision of a float.
    whole_seconds, fraction = divmod(seconds, 1)
    return int(whole_seconds) * 10**9 + int(fraction * 1e9)
