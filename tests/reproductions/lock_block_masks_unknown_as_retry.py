"""A Python lock block raises RetryError ("Nothing happened and nothing will") although the write in it applies.

Steps: increment a counter inside `with client.lock(path)`, through a TCP proxy that holds back the servers' replies
from the write on. Handle errors as the manual says: repeat after RetryError, and resend after UnknownOutcomeError. The
proxy recovers when the statement has raised. With --control, there is no lock block.
Expected: the counter is incremented once.
"""
import contextlib
import socket
import sys
import threading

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


def increment_during_outage(deployment):
    deployment.start_cluster()
    config = deployment.config_path.read_text()
    for index in range(3):
        Proxy(BASE_PORT + 9 + index, BASE_PORT + 3 * index)
        config = config.replace(f':{BASE_PORT + 3 * index}"', f':{BASE_PORT + 9 + index}"')
    (deployment.root / "proxied.toml").write_text(config)
    Proxy.reply_event.set()
    client = fieldlock.Client(deployment.root / "proxied.toml", uid=0, gid=0, timeout=4)
    client.create("/file")
    client.setxattr("/file", "user.count", b"0")
    has_failed = False
    while True:
        try:
            with contextlib.nullcontext() if IS_CONTROL else client.lock("/file", fieldlock.Groups.XATTR):
                count = int(client.getxattr("/file", "user.count"))
                if not has_failed:
                    Proxy.reply_event.clear()
                client.setxattr("/file", "user.count", b"%d" % (count + 1))
            break
        except (fieldlock.RetryError, fieldlock.UnknownOutcomeError) as error:
            print(f"the statement raised {error!r}; its context is {error.__context__!r}")
            has_failed = True
            Proxy.reply_event.set()
            if isinstance(error, fieldlock.UnknownOutcomeError):
                client.resend(error)
                break
    count = int(client.getxattr("/file", "user.count"))
    check_condition(count == 1, f"the counter is {count} after one increment")


run_reproduction(increment_during_outage)
