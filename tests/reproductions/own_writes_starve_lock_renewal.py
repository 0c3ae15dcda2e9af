"""A live, connected session loses its file lock, because its own writes delay the renewals on a slow link.

Steps: a proxy limits a session to 2 MB/s. Inside `with client.flock(path)`, 150 threads keep setting xattrs of 64 KiB,
so that about 5 s of data are queued. Another session waits 25 s for the lock. With --control, there are 20 threads.
Expected: the holder keeps its lock; it is not dead, paused, cut off or evicted, and its calls succeed throughout.
"""
import collections
import socket
import sys
import threading
import time

from harness import BASE_PORT, capture_result, check_condition, fieldlock, run_reproduction

THREAD_COUNT = 20 if "--control" in sys.argv else 150
BYTES_PER_SECOND = 2_000_000


def forward_bytes(source, destination, link_mutex):
    while isinstance(data := capture_result(source.recv, 16384), bytes) and data:
        with link_mutex:
            time.sleep(len(data) / BYTES_PER_SECOND)
        if capture_result(destination.sendall, data):
            break
    for connection in (source, destination):
        capture_result(connection.shutdown, socket.SHUT_RDWR)


def accept_connections(listener, target_port, link_mutexes):
    while True:
        sockets = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
        for pair, link_mutex in zip((sockets, sockets[::-1]), link_mutexes):
            threading.Thread(target=forward_bytes, args=(*pair, link_mutex), daemon=True).start()


def write_under_lock(deployment):
    deployment.start_cluster()
    config = deployment.config_path.read_text()
    link_mutexes = threading.Lock(), threading.Lock()
    for index in range(3):
        listener = socket.create_server(("127.0.0.1", BASE_PORT + 9 + index))
        threading.Thread(target=accept_connections, args=(listener, BASE_PORT + 3 * index, link_mutexes),
                         daemon=True).start()
        config = config.replace(f':{BASE_PORT + 3 * index}"', f':{BASE_PORT + 9 + index}"')
    (deployment.root / "proxied.toml").write_text(config)
    holder, waiter = fieldlock.Client(deployment.root / "proxied.toml", uid=0,
                                      gid=0), deployment.open_client(timeout=25)
    waiter.create("/lock")
    stop_event = threading.Event()
    results = []

    def write_xattrs(inode):
        while not stop_event.is_set():
            results.append(capture_result(holder.setxattr, inode, "user.data", b"x" * 65536) or "ok")

    def wait_for_lock():
        start_time = time.monotonic()
        with waiter.flock("/lock"):
            return f"the lock after {time.monotonic() - start_time:.1f} s"

    threads = [threading.Thread(target=write_xattrs, args=(inode,))
               for inode in waiter.create_many(f"/f{index}" for index in range(THREAD_COUNT))]
    try:
        with holder.flock("/lock"):
            for thread in threads:
                thread.start()
            waiter_result = capture_result(wait_for_lock)
            stop_event.set()
            for thread in threads:
                thread.join()
    except fieldlock.LockLostError as error:
        print(f"the holder's block raised {error!r}")
    print("the holder's writes:", dict(collections.Counter(results)))
    check_condition(waiter_result == "EAGAIN", f"the waiter got {waiter_result}")


run_reproduction(write_under_lock)
