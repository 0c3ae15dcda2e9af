import errno
import os
import pathlib
import stat
import time

import pytest

import fieldlock
from fieldlock import Groups


def test_attributes_are_visible_to_another_client(client, other_client, directory):
    path = pathlib.PurePath(directory, "file")
    inode = client.create(path)
    assert other_client.stat(path).st_mode == stat.S_IFREG | 0o644
    client.chmod(inode, 0o640)
    client.chown(path, -1, 7)
    client.truncate(path, 123)
    client.utime(path, (1.5, 1_800_000_001))
    result = other_client.stat(path)
    assert (result.st_ino, stat.S_IMODE(result.st_mode), result.st_uid, result.st_gid) == (inode, 0o640, 0, 7)
    assert (result.st_size, result.st_atime, result.st_mtime_ns) == (123, 1.5, 1_800_000_001 * 10**9)
    client.utime(path)
    assert client.stat(path).st_atime > 1.5
    while client.get_totals(directory) != fieldlock.Totals(1, 0, 123):
        time.sleep(0.05)
    assert (client.stat(directory).file_count, client.stat(directory).st_size) == (1, 123)


def test_fields_of_unrequested_groups_are_absent(client, directory):
    result = client.stat(directory, groups=Groups.OWNERSHIP)
    assert result.is_dir() and stat.S_ISDIR(result.st_mode)
    with pytest.raises(AttributeError, match="Groups.LINK"):
        result.st_nlink
    with pytest.raises(AttributeError, match="Groups.ALL"):
        result.st_ctime_ns


def test_links_and_renames(client, directory):
    handle = client.stat(directory).st_ino
    client.create((handle, "file"))
    client.link(f"{directory}/file", (handle, "link"))
    client.symlink("link", (handle, "symlink"))
    assert client.stat((handle, "symlink")).st_nlink == 2
    assert client.lstat((handle, "symlink")).is_symlink()
    assert client.readlink((handle, "symlink")) == "link"
    with pytest.raises(FileExistsError) as raised:
        client.rename(f"{directory}/symlink", f"{directory}/link", no_replace=True)
    assert (raised.value.filename, raised.value.filename2) == (f"{directory}/symlink", f"{directory}/link")
    client.rename((handle, "symlink"), (handle, "link"))
    client.unlink((handle, "file"))
    assert [(entry.name, entry.stat.is_symlink()) for entry in client.scandir(handle)] == [("link", True)]


def test_makedirs(client, directory):
    client.makedirs(f"{directory}/a/b/", 0o700)
    client.makedirs(f"{directory}/a/b", exist_ok=True)
    assert [stat.S_IMODE(client.stat(f"{directory}/{name}").st_mode) for name in ("a", "a/b")] == [0o755, 0o700]
    client.create(f"{directory}/file")
    for name, exist_ok in (("a", False), ("file", True)):
        with pytest.raises(FileExistsError):
            client.makedirs(f"{directory}/{name}", exist_ok=exist_ok)
    client.rmdir(f"{directory}/a/b")
    assert client.listdir(f"{directory}/a") == []


def test_names_and_values_are_bytes(client, directory):
    client.create(os.fsencode(directory) + b"/a\xff")
    [name] = client.listdir(directory)
    assert os.fsencode(name) == b"a\xff"
    path = f"{directory}/{name}"
    client.setxattr(path, "user.key", b"\0\xff")
    assert (client.listxattr(path), client.getxattr(path, "user.key")) == (["user.key"], b"\0\xff")
    with pytest.raises(FileExistsError):
        client.setxattr(path, "user.key", b"", os.XATTR_CREATE)
    client.removexattr(path, "user.key")
    with pytest.raises(OSError) as raised:
        client.getxattr(path, "user.key")
    assert raised.value.errno == errno.ENODATA


def test_credentials_apply(client, directory):
    client.chown(directory, 0, 7)
    client.chmod(directory, 0o770)
    with fieldlock.Client(uid=1000, gid=100) as user:
        assert user.access(directory, os.F_OK) and not user.access(directory, os.W_OK)
        with pytest.raises(PermissionError):
            user.create(f"{directory}/file")
    with fieldlock.Client(uid=1000, gid=100, supplementary_gids=[7]) as member:
        assert member.stat(member.create(f"{directory}/file")).st_uid == 1000


def test_scandir_ends_in_a_directory_that_is_replaced(client, directory):
    client.mkdir_many([f"{directory}/current", f"{directory}/next"])
    paths = [f"{directory}/current/{index}" for index in range(fieldlock._client._PAGE_ENTRY_COUNT + 1)]
    client.create_many(paths)
    entries = client.scandir(f"{directory}/current")
    next(entries)
    client.unlink_many(paths)
    client.rename(f"{directory}/next", f"{directory}/current")
    client.create(f"{directory}/current/new")
    assert "new" not in [entry.name for entry in entries]


def test_scandir_continues_in_a_directory_that_is_renamed(client, directory):
    client.mkdir(f"{directory}/current")
    client.create_many(f"{directory}/current/{index}" for index in range(1500))
    entries = client.scandir(f"{directory}/current")
    names = [next(entries).name]
    client.rename(f"{directory}/current", f"{directory}/previous")
    client.mkdir(f"{directory}/current")
    names += [entry.name for entry in entries]
    assert sorted(map(int, names)) == list(range(1500))


def test_batches_return_results_and_errors_in_order(client, other_client, directory):
    paths = [f"{directory}/{index}" for index in range(2500)]
    client.mkdir_many(paths[7:8])
    inodes = client.create_many(iter(paths))
    error = inodes.pop(7)
    assert isinstance(error, FileExistsError) and error.filename == paths.pop(7)
    assert client.chmod_many(paths[:2], 0o600) == [None, None]
    results = other_client.stat_many(paths)
    assert [result.st_ino for result in results] == inodes
    assert [stat.S_IMODE(result.st_mode) for result in results[:3]] == [0o600, 0o600, 0o644]
    assert sorted(map(int, client.listdir(directory))) == list(range(2500))
    assert client.unlink_many(paths) == [None] * len(paths)
    assert isinstance(other_client.stat_many(paths[:1])[0], FileNotFoundError)
    assert client.stat_many([]) == []


@pytest.mark.parametrize(
    "error_type, call",
    [
        (OSError, lambda client: client.stat("relative")),
        (ValueError, lambda client: client.stat("/a\0b")),
        (TypeError, lambda client: client.stat(None)),
        (OverflowError, lambda client: client.stat(-1)),
        (ValueError, lambda client: client.stat("/", groups=256)),
        (TypeError, lambda client: client.chmod("/", -1)),
        (TypeError, lambda client: client.unlink_many("/path")),
        (ValueError, lambda client: client.with_timeout(0)),
        (ValueError, lambda client: fieldlock.Client("/absent/client.toml")),
        (ValueError, lambda client: (client.close(), client.stat("/"))),
    ],
)
def test_bad_arguments_raise(client, error_type, call):
    with pytest.raises(error_type):
        call(client)


def test_a_default_acl_is_inherited(client, other_client, directory):
    client.set_acl(directory, "u::rwx,u:1000:rw,g::-,o::-", default=True)
    assert other_client.stat(directory).default_acl == "user::rwx,user:1000:rw-,group::---,mask::rw-,other::---"
    inode = client.create(pathlib.PurePath(directory, "file"), 0o640)
    assert other_client.stat(inode).acl == "user::rw-,user:1000:rw-,group::---,mask::r--,other::---"
    client.set_acl(inode, "")
    assert other_client.stat(inode).acl == ""
    with pytest.raises(ValueError, match="u:alice:r"):
        client.set_acl(inode, "u:alice:r")
