"""The resend of an earlier unlock removes the fencing token of a later lock, so a write after its loss succeeds.

Steps: a proxy holds back the reply to session A's unlock, which applies and raises UnknownOutcomeError. A locks the
file again, reads a counter, and resends the old unlock, which returns its first result and changes nothing on the
servers. Session B waits for the lock, breaks it and increments the counter. A writes its increment. With --control, A
resends before it locks again.
Expected: A's write raises LockLostError, so the counter equals the number of acknowledged increments.
"""
import socket
import sys
import threading
import time

from harness import BASE_PORT, capture_result, check_condition, fieldlock, run_reproduction

IS_CONTROL = "--control" in sys.argv


class Proxy:
    """Forwards listen_port to target_port. It holds back the server's bytes while reply_event is clear."""

    reply_event = threading.Event()

    def __init__(self, listen_port, target_port):
        threading.Thread(target=self.accept_connections, daemon=True,
                         args=(socket.create_server(("127.0.0.1", listen_port)), target_port)).start()

    def accept_connections(self, listener, target_port):
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            for arguments in ((client, server, False), (server, client, True)):
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, destination, is_reply):
        while isinstance(data := capture_result(source.recv, 65536), bytes) and data:
            if is_reply:
                Proxy.reply_event.wait()
            capture_result(destination.sendall, data)
        capture_result(destination.shutdown, socket.SHUT_RDWR)


def open_proxied_client(deployment, config_path):
    config = config_path.read_text()
    for index in range(3):
        Proxy(BASE_PORT + 9 + index, BASE_PORT + 3 * index)
        config = config.replace(f':{BASE_PORT + 3 * index}"', f':{BASE_PORT + 9 + index}"')
    (deployment.root / "proxied.toml").write_text(config)
    Proxy.reply_event.set()
    return fieldlock.Client(deployment.root / "proxied.toml", uid=0, gid=0)


def increment_concurrently(deployment):
    deployment.start_cluster()
    client_a, client_b = open_proxied_client(deployment, deployment.config_path), deployment.open_client()
    inode = client_a.create("/file")
    client_a.setxattr(inode, "user.count", b"0")
    try:
        with client_a.with_timeout(1).lock(inode):
            Proxy.reply_event.clear()
        raise RuntimeError("the unlock's reply passed the proxy")
    except fieldlock.UnknownOutcomeError as error:
        unlock_error = error
    Proxy.reply_event.set()
    if IS_CONTROL:
        client_a.resend(unlock_error)
    with client_a.lock(inode):
        count = int(client_a.getxattr(inode, "user.count"))
        if not IS_CONTROL:
            client_a.resend(unlock_error)
        start_time = time.monotonic()
        with client_b.lock(inode):
            print(f"B acquired the lock after {time.monotonic() - start_time:.2f} s")
            client_b.setxattr(inode, "user.count", b"%d" % (int(client_b.getxattr(inode, "user.count")) + 1))
        error_name = capture_result(client_a.setxattr, inode, "user.count", b"%d" % (count + 1))
    increment_count = 1 if error_name else 2
    count = int(client_b.getxattr(inode, "user.count"))
    check_condition(count == increment_count, f"the counter is {count} after {increment_count} acknowledged increments")


run_reproduction(increment_concurrently)
