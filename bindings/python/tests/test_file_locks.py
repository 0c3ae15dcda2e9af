import errno
import os
import signal
import stat

import pytest


@pytest.fixture
def path(client, directory):
    client.create(f"{directory}/file")
    return f"{directory}/file"


def is_lockable(lock):
    try:
        with lock:
            return True
    except BlockingIOError:
        return False


def test_locks_conflict_by_kind_mode_and_range(client, other_client, path):
    with client.lockf(path, 10, 5, shared=True) as confirm_lock, client.flock(path):
        assert confirm_lock() > 0
        for session in (client, other_client):
            assert not is_lockable(session.flock(path, shared=True, blocking=False))
            assert not is_lockable(session.lockf(path, 1, 14, blocking=False))
            assert is_lockable(session.lockf(path, 0, 15, blocking=False))
            assert is_lockable(session.lockf(path, shared=True, blocking=False))
    assert is_lockable(other_client.lockf(path, blocking=False))


def test_an_exception_from_a_signal_handler_ends_a_wait(client, other_client, path):
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    with client.flock(path), pytest.raises(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        is_lockable(other_client.flock(path))
    signal.signal(signal.SIGALRM, previous_handler)
    assert is_lockable(client.flock(path))


def test_special_files_are_created_and_cannot_be_locked(client, directory):
    for type_bits in (stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFCHR, stat.S_IFBLK):
        inode = client.mknod(f"{directory}/{type_bits}", type_bits | 0o640, os.makedev(1, 3))
        assert client.stat(inode).st_mode == type_bits | 0o640
        assert client.stat(inode).st_rdev == (os.makedev(1, 3) if type_bits in (stat.S_IFCHR, stat.S_IFBLK) else 0)
        with pytest.raises(OSError) as raised:
            is_lockable(client.flock(inode))
        assert raised.value.errno == errno.EINVAL
    assert client.stat(client.mkfifo(f"{directory}/fifo")).st_mode == stat.S_IFIFO | 0o644
    assert client.stat(client.mknod(f"{directory}/file")).st_mode == stat.S_IFREG | 0o600
    with pytest.raises(ValueError):
        client.mknod(f"{directory}/invalid", 0o170000)
