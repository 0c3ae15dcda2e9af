"""`unlock` succeeds but keeps the lock of a call that ended with `unknown`, while another thread waits for a lock.

1. A proxy withholds the replies to a session, whose lock block on /a therefore raises UnknownOutcomeError. The lock is
   granted. 2. Another thread of that session waits for the lock on /b. 3. The session calls unlock("/a").

Expected: /a has no holder, since Unlock "also releases the lock of a Lock that ended with unknown".
With --control, there is no step 2.
"""
import json
import socket
import sys
import threading

from harness import BASE_PORT, MissedRaceError, capture_result, check_condition, fieldlock, run_reproduction, wait_until


def forward_bytes(source, destination, forwarding_event):
    while isinstance(data := capture_result(source.recv, 65536), bytes) and data:
        forwarding_event.wait()
        capture_result(destination.sendall, data)
    capture_result(destination.shutdown, socket.SHUT_RDWR)


def accept_connections(listener, events):
    while True:
        sockets = listener.accept()[0], socket.create_connection(("127.0.0.1", BASE_PORT))
        for pair, event in zip((sockets, sockets[::-1]), events):
            threading.Thread(target=forward_bytes, args=(*pair, event), daemon=True).start()


def run_scenario(deployment):
    deployment.start_cluster(1)
    request_event, reply_event = threading.Event(), threading.Event()
    request_event.set()
    reply_event.set()
    threading.Thread(target=accept_connections, daemon=True,
                     args=(socket.create_server(("127.0.0.1", BASE_PORT + 9)), (request_event, reply_event))).start()
    config_path = deployment.root / "proxied.toml"
    config_path.write_text(deployment.config_path.read_text().replace(f':{BASE_PORT}"', f':{BASE_PORT + 9}"'))
    client, other = fieldlock.Client(str(config_path), uid=0, gid=0), deployment.open_client()
    first_inode, second_inode = client.create("/a"), client.create("/b")

    def list_locks(path):
        return json.loads(deployment.run_cli("locks", "--json", path).stdout)["locks"]

    def is_locked(path):
        return any(holder["kind"] == "explicit_lock" for lock in list_locks(path) for holder in lock["holders"])

    def lock_inode(view, inode):
        with view.lock(inode):
            pass

    reply_event.clear()
    print("the block on /a gave", capture_result(lock_inode, client.with_timeout(0.2), first_inode))
    reply_event.set()
    if not is_locked("/a"):
        raise MissedRaceError("the lock was not granted before its timeout")
    with other.lock(second_inode):
        if "--control" not in sys.argv:
            threading.Thread(target=lock_inode, args=(client, second_inode), daemon=True).start()
            assert wait_until(lambda: any(lock["waiter_count"] for lock in list_locks("/b")), 20)
        client.unlock("/a")
    is_held = is_locked("/a")
    check_condition(not is_held, f"after the unlock, /a is {'still' if is_held else 'not'} locked")


run_reproduction(run_scenario)
