"""The tests need a cluster with a content store in $FIELDLOCK_CONFIG."""

import gzip
import os
import random
from collections.abc import Iterator
from pathlib import Path

import pytest

import fieldlock


@pytest.fixture
def client() -> Iterator[fieldlock.Client]:
    with fieldlock.Client(uid=0, gid=0, timeout=300) as session:
        yield session


def test_published_bytes_are_read_by_range(client: fieldlock.Client) -> None:
    data = random.Random(1).randbytes(3_000_000)
    inode = client.publish("/range", memoryview(data))
    assert client.read("/range") == data
    assert client.read(inode, 2_999_998, 10) == data[-2:]
    assert client.read(inode, length=0) == b""
    with pytest.raises(ValueError, match="offset is -1"):
        client.read(inode, -1)


def test_attributes_come_with_the_name(client: fieldlock.Client) -> None:
    client.publish("/attributes", b"abc", 0o440, uid=7, gid=8, mtime_ns=9, xattrs={"user.a": b"\xff"})
    status = client.stat("/attributes")
    assert (status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns) == (0o100440, 7, 8, 9)
    assert client.getxattr("/attributes", "user.a") == b"\xff"
    with pytest.raises(FileExistsError):
        client.publish("/attributes", b"", no_replace=True)
    with pytest.raises(TypeError, match="data is a str"):
        client.publish("/attributes", "text")
    with pytest.raises(FileNotFoundError):
        client.read("/absent")


def test_a_file_object_is_read_from_its_position(client: fieldlock.Client, tmp_path: Path) -> None:
    path = tmp_path / "source"
    path.write_bytes(b"header body")
    with open(path, "rb") as source:
        source.read(7)
        client.publish("/file", source)
    with open(path, "wb") as output:
        assert client.read_to(output.fileno(), "/file") == 4
    assert path.read_bytes() == b"body"

    path.write_bytes(gzip.compress(b"decompressed"))
    with gzip.open(path) as compressed:
        client.publish("/file", compressed)
    assert client.read("/file") == b"decompressed"


def test_the_child_of_a_fork_closes_an_inherited_client(client: fieldlock.Client) -> None:
    client.publish("/fork", b"abc")
    process_id = os.fork()
    if process_id == 0:
        client.close()
        os._exit(0)
    assert os.waitpid(process_id, 0)[1] == 0
    assert client.read("/fork") == b"abc"


def test_a_temporary_path_can_be_renamed_to_its_final_path(client: fieldlock.Client) -> None:
    path = fieldlock.make_temporary_path("/final\udcff")
    assert path.startswith("/.final\udcff.tmp.")
    client.publish(path, b"abc")
    client.rename(path, "/final\udcff")
    assert client.read("/final\udcff") == b"abc"
