"""A single-user client postpones the deletion of all users' contents for as long as it runs.

1. Start 3 servers with a retention of 2 s, and a mount. Root writes 8 files in 8 directories.
2. With a single-user certificate (uid 1000), and without the library, send each shard a RemovalScan that continues a
   pass, every 20 ms. 3. Root removes the files.

Expected: their contents are deleted within 20 s (10 retentions). The servers may refuse the calls.
With --control, step 2 sends IdentityRead at the same rate.
"""
import socket
import ssl
import struct
import sys
import threading
import time
import tomllib

from harness import BASE_PORT, capture_result, check_condition, measure_duration_s, run_reproduction, wait_until

PROTOCOL_VERSION, SHARD_COUNT = 2, 32
HELLO_INDEX, CALL_INDEX, CONTENT_CALL_INDEX, IDENTITY_READ_INDEX, REMOVAL_SCAN_INDEX = 0, 1, 11, 0, 4
CONTENT = b"contents of a removed file"


def encode_varints(*numbers):
    output = bytearray()
    for number in numbers:
        while number >= 0x80:
            output.append(number & 0x7F | 0x80)
            number >>= 7
        output.append(number)
    return bytes(output)


def send_scans(context, stop_event):
    with context.wrap_socket(socket.create_connection(("127.0.0.1", BASE_PORT), timeout=5)) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def send_frame(frame):
            connection.sendall(struct.pack("<I", len(frame)) + frame)

        send_frame(encode_varints(HELLO_INDEX, PROTOCOL_VERSION, 1, 0, 0, 0, 0, 0))
        call_id = 0
        while not stop_event.wait(0.02):
            frame = b""
            for shard in range(SHARD_COUNT):
                call_id += 1
                request = (IDENTITY_READ_INDEX,) if "--control" in sys.argv else (REMOVAL_SCAN_INDEX, shard, 1, 2**63,
                                                                                  0)
                frame += encode_varints(CALL_INDEX, call_id, 5000, CONTENT_CALL_INDEX, *request, 0)
            send_frame(frame)
            connection.setblocking(False)
            while isinstance(data := capture_result(connection.recv, 65536), bytes) and data:
                pass
            connection.settimeout(5)


def send_scans_until_stopped(context, stop_event):
    while not stop_event.is_set():
        capture_result(send_scans, context, stop_event)


def block_deletion(deployment):
    deployment.start_cluster(content_retention_ms=2000)
    user_config_path = deployment.root / "user.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                       "--name", "user", "--uid", 1000, "--gid", 1000, "--output", user_config_path)
    credentials = tomllib.loads(user_config_path.read_text())["tls"]
    key_path = deployment.root / "user.pem"
    key_path.write_text(credentials["certificate"] + credentials["private_key"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(cadata=credentials["authority_certificate"])
    context.load_cert_chain(key_path)
    mount_path = deployment.start_mount("mount")
    paths = [mount_path / f"d{index}" / "file" for index in range(8)]
    for path in paths:
        path.parent.mkdir(0o700)
        path.write_bytes(CONTENT)
    assert deployment.count_content_files(CONTENT) == len(paths)
    stop_event = threading.Event()
    threading.Thread(target=send_scans_until_stopped, args=(context, stop_event), daemon=True).start()
    time.sleep(1)
    for path in paths:
        path.unlink()
    delay_s = measure_duration_s(wait_until, lambda: not deployment.count_content_files(CONTENT), 20)
    remaining_count = deployment.count_content_files(CONTENT)
    check_condition(not remaining_count, f"{remaining_count} of 8 contents remain {delay_s:.1f} s after their removal")
    stop_event.set()
    delay_s = measure_duration_s(wait_until, lambda: not deployment.count_content_files(CONTENT), 20)
    print(f"{deployment.count_content_files(CONTENT)} remain {delay_s:.1f} s after the client stopped")


run_reproduction(block_deletion)
