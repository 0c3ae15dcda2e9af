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


class Totals(NamedTuple):
    """The totals of a subtree, its top directory excluded."""

    file_count: int
    subdirectory_count: int
    byte_count: int
