"""The holder of a revoked certificate can keep connections open, and exhaust a server's memory.

1. Start 3 servers. Issue a single-user certificate, revoke it, and check that the library gets EACCES with it.
2. With that certificate, open 240 TLS connections to server 0. On each, send all but the last byte of a first frame
   of 8 MiB, which is the limit of a frame.

Expected: the server closes these connections, and stays below 3 GiB, the largest figure of docs/guide/sizing.md.
With --control, only the frame's length is sent.
"""
import re
import socket
import ssl
import struct
import sys
import time
import tomllib
from pathlib import Path

from harness import BASE_PORT, capture_result, check_condition, fieldlock, run_reproduction

FRAME_BYTES = 8 << 20


def run_partial_frames(deployment):
    deployment.start_cluster()
    user_config_path = deployment.root / "user.toml"
    directory_option = ("--directory", deployment.cluster_directory)
    serial = deployment.run_cli("certificate", "issue", *directory_option, "--role", "single-user", "--name", "user",
                                "--uid", 1000, "--gid", 1000, "--output", user_config_path).stdout.split()[2]
    deployment.run_cli("certificate", "revoke", *directory_option, serial)
    with fieldlock.Client(str(user_config_path)) as client:
        assert capture_result(client.stat, "/") == "EACCES"
    credentials = tomllib.loads(user_config_path.read_text())["tls"]
    key_path = deployment.root / "user.pem"
    key_path.write_text(credentials["certificate"] + credentials["private_key"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(cadata=credentials["authority_certificate"])
    context.load_cert_chain(key_path)
    payload = struct.pack("<I", FRAME_BYTES) + bytes(0 if "--control" in sys.argv else FRAME_BYTES - 1)
    connections = []

    def send_payload():
        connections.append(context.wrap_socket(socket.create_connection(("127.0.0.1", BASE_PORT), timeout=0.3)))
        connections[-1].sendall(payload)

    for _ in range(240):
        capture_result(send_payload)
    time.sleep(1)
    status = Path(f"/proc/{deployment.server_processes[0].pid}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024
    check_condition(peak_mib <= 3072, f"the peak resident memory of server 0 is {peak_mib} MiB")


run_reproduction(run_partial_frames, max_resident_mib=3072)
