"""The argument and result types of Client."""

import enum
import os
from typing import NamedTuple, TypeAlias, Union

from ._native import StatResult

Name: TypeAlias = Union[str, bytes, os.PathLike[str], os.PathLike[bytes]]

Location: TypeAlias = Union[Name, int, tuple[int, Name]]
"""An absolute path, an inode number, or an inode number and a path relative to it."""


class Groups(enum.IntFlag):
    """A set of field groups. Each group has its own lock."""

    NONE = 0
    LINK = 1
    OWNERSHIP = 2
    XATTR = 4
    SIZE = 8
    DIRSTAT = 16
    SIMPLE = LINK | OWNERSHIP | XATTR | SIZE
    ALL = SIMPLE | DIRSTAT


class DirEntry(NamedTuple):
    """A name in a directory. `stat` always has the inode number and the type."""

    name: str
    stat: StatResult


NO_LIMIT = 2**64 - 1
"""As a limit of Client.set_quota, it removes that limit."""


class Quota(NamedTuple):
    """The usage and the limits beneath a directory. `file_count` includes subdirectories."""

    path: str
    inode: int
    file_count: int
    file_limit: int | None
    byte_count: int
    byte_limit: int | None
    is_counting: bool


class OwnerUsage(NamedTuple):
    """The inodes and the bytes of one user or group."""

    file_count: int
    byte_count: int


class Usage(NamedTuple):
    """By uid and by gid, with the most bytes first. While `is_counting`, the counts lack some inodes."""

    users: dict[int, OwnerUsage]
    groups: dict[int, OwnerUsage]
    is_counting: bool


class Totals(NamedTuple):
    """The totals of a subtree, its top directory excluded."""

    file_count: int
    subdirectory_count: int
    byte_count: int
