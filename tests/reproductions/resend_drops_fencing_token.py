"""A write made under an explicit lock loses its fencing token in `resend`, and overwrites a later holder's write.

Steps: session A, behind a TCP proxy, reads a counter inside `with client.lock(path)`. The proxy stops forwarding.
Session B takes the lock, which breaks A's, and increments the counter. A's write of its increment raises
UnknownOutcomeError. The proxy forwards again, the exception leaves the with block, and the handler calls
client.resend(error), as the manual says. With --control, A calls resend inside the block.
Expected: the resend raises LockLostError, so the counter equals the number of acknowledged increments.
"""
import socket
import sys
import threading

from harness import BASE_PORT, MissedRaceError, capture_result, check_condition, fieldlock, run_reproduction

IS_CONTROL = "--control" in sys.argv
XATTR = fieldlock.Groups.XATTR
PATH = "/directory/file"


class Proxy:
    """Forwards listen_port to target_port. A connection with input while is_forwarding is false loses all further
    bytes."""

    is_forwarding = True

    def __init__(self, listen_port, target_port):
        threading.Thread(target=self.accept_connections, daemon=True,
                         args=(socket.create_server(("127.0.0.1", listen_port)), target_port)).start()

    def accept_connections(self, listener, target_port):
        while True:
            sockets = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            for pair in (sockets, sockets[::-1]):
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, destination):
        is_broken = False
        while isinstance(data := capture_result(source.recv, 65536), bytes) and data:
            is_broken = is_broken or not Proxy.is_forwarding
            if not is_broken:
                capture_result(destination.sendall, data)
        capture_result(destination.shutdown, socket.SHUT_RDWR)


def open_proxied_client(deployment):
    config = deployment.config_path.read_text()
    for index in range(3):
        Proxy(BASE_PORT + 9 + index, BASE_PORT + 3 * index)
        config = config.replace(f':{BASE_PORT + 3 * index}"', f':{BASE_PORT + 9 + index}"')
    path = deployment.root / "proxied.toml"
    path.write_text(config)
    return fieldlock.Client(path, uid=0, gid=0)


def resend_write(client, error):
    """Returns the number of increments that the resend acknowledged."""
    try:
        client.resend(error)
        print("A's resend succeeded")
        return 1
    except fieldlock.LockLostError:
        print("A's resend raised LockLostError")
        return 0


def increment_concurrently(deployment):
    deployment.start_cluster()
    client_a, client_b = open_proxied_client(deployment), deployment.open_client()
    client_b.mkdir("/directory")
    client_b.create(PATH)
    client_b.setxattr(PATH, "user.count", b"0")
    increment_count = 0
    try:
        with client_a.lock(PATH, XATTR):
            count = int(client_a.getxattr(PATH, "user.count"))
            Proxy.is_forwarding = False
            for _ in range(5):
                with client_b.lock(PATH, XATTR):
                    client_b.setxattr(PATH, "user.count", b"%d" % (int(client_b.getxattr(PATH, "user.count")) + 1))
                    increment_count += 1
            try:
                client_a.with_timeout(1).setxattr(PATH, "user.count", b"%d" % (count + 1))
                raise RuntimeError("the write passed the proxy")
            except fieldlock.RetryError as error:
                raise MissedRaceError("A had left its silent server, so it did not send the write") from error
            except fieldlock.UnknownOutcomeError as error:
                Proxy.is_forwarding = True
                if not IS_CONTROL:
                    raise
                increment_count += resend_write(client_a, error)
    except fieldlock.UnknownOutcomeError as error:
        increment_count += resend_write(client_a, error)
    count = int(client_b.getxattr(PATH, "user.count"))
    check_condition(count == increment_count, f"the counter is {count} after {increment_count} acknowledged increments")


run_reproduction(increment_concurrently)
