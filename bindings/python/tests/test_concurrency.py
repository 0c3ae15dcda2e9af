import concurrent.futures
import contextlib
import os
import pathlib
import pickle
import signal
import threading

import pytest

import fieldlock
from fieldlock import Groups


@contextlib.contextmanager
def pause_servers():
    cluster_directory = pathlib.Path(os.environ["FIELDLOCK_CONFIG"]).parent
    pids = [int(path.read_text()) for path in cluster_directory.glob("server-*/pid")]
    assert pids
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_with_block_releases_lock_after_exception(client, other_client, directory):
    with pytest.raises(KeyError), client.lock(directory, Groups.XATTR) as first_token:
        raise KeyError
    with other_client.lock(directory, Groups.XATTR) as second_token:
        assert second_token > first_token
    # A lock that was taken away instead of released would fence this write.
    client.setxattr(directory, "user.key", b"")


def test_write_under_lost_lock_raises(client, other_client, directory):
    with client.lock(directory, Groups.XATTR):
        other_client.setxattr(directory, "user.key", b"other")
        with pytest.raises(fieldlock.LockLostError):
            client.setxattr(directory, "user.key", b"holder")
    assert client.getxattr(directory, "user.key") == b"other"


def test_threads_with_overlapping_lock_blocks_lose_no_lock(client, directory):
    def write_in_blocks(groups):
        for _ in range(100):
            with client.lock(directory, groups):
                client.setxattr(directory, "user.key", b"")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        assert list(executor.map(write_in_blocks, [Groups.XATTR, Groups.SIMPLE] * 2)) == [None] * 4


@pytest.mark.parametrize("method_name", ["lock", "flock"])
def test_failed_unlock_keeps_the_error_of_the_block(client, directory, method_name):
    path = f"{directory}/file"
    client.create(path)
    with pytest.raises(KeyError), getattr(client, method_name)(path):
        client.close()
        raise KeyError


@pytest.mark.parametrize("path_count", [1, 2000])
def test_waiting_batch_releases_gil(client, directory, path_count):
    paths = [f"{directory}/{index}" for index in range(path_count)]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        # This thread needs the GIL to resume the servers, without which the calls time out.
        with pause_servers():
            future = executor.submit(client.create_many, paths)
            assert not concurrent.futures.wait([future], timeout=0.2).done
        assert all(isinstance(inode, int) for inode in future.result())


def test_signal_interrupts_waiting_call(client, directory):
    # A shell starts a background job with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with pause_servers(), pytest.raises(KeyboardInterrupt):
        threading.Timer(0.1, signal.raise_signal, [signal.SIGINT]).start()
        client.with_timeout(86400).get_totals(directory)
    assert client.stat(directory).is_dir()


def test_timeouts_distinguish_retry_from_unknown(client, directory):
    path = f"{directory}/file"
    error = None
    # A create raises RetryError if the session has no lease or no server when it starts.
    while not isinstance(error, fieldlock.UnknownOutcomeError):
        assert not client.access(path, os.F_OK)
        with pause_servers():
            [error] = client.with_timeout(0.1).create_many([path])
            with pytest.raises(fieldlock.RetryError):
                client.with_timeout(0.1).get_totals(directory)
        assert isinstance(error, OSError)
    assert client.resend(error) == client.stat(path).st_ino
    assert pickle.loads(pickle.dumps(error)).filename == path


def test_child_of_fork_needs_new_client(client, directory):
    pid = os.fork()
    if pid == 0:
        try:
            with pytest.raises(ValueError, match="fork"):
                client.stat(directory)
            client.close()
            with fieldlock.Client(uid=0, gid=0) as child_client:
                child_client.create(f"{directory}/child")
        finally:
            os._exit(0)
    os.waitpid(pid, 0)
    assert client.listdir(directory) == ["child"]


def test_wait_returns_once_the_path_exists(client, other_client, directory):
    path = f"{directory}/run/done"
    # A slow server may not answer within the timeout.
    with pytest.raises((FileNotFoundError, fieldlock.RetryError)):
        client.wait(path, timeout=0.2)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        waiter = executor.submit(client.wait, path)
        other_client.mkdir(f"{directory}/run")
        assert not waiter.done()
        other_client.create(path)
        waiter.result()
