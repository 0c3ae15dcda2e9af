"""A single-user client that gives two renames one sequence number crashes the servers.

1. Start 3 servers. Issue a single-user certificate for uid 1000, who owns 4 source and 4 destination directories.
2. Over TLS with that certificate, and without the library, send well-formed renames of distinct files onto a few
   names. Each sequence number is used for 3 renames, of which the first two have a timeout of a few ms.
3. If a server exits, stop the client, and restart all servers twice.

Expected: no server exits. The servers may refuse the renames or close the connection.
With --control, each rename has its own sequence number.
"""
import random
import signal
import socket
import ssl
import struct
import sys
import time
import tomllib

from harness import BASE_PORT, capture_result, check_condition, fieldlock, run_reproduction

PROTOCOL_VERSION = 2
HELLO_INDEX, CALL_INDEX, MUTATION_INDEX, RENAME_INDEX = 0, 1, 1, 6
FILE_COUNT = 900  # Of each source directory.


def encode_fields(*fields):
    """Encodes integers as varints, and strings with a length prefix (src/common/base/codec.h)."""
    output = bytearray()
    for field in fields:
        number = len(field) if isinstance(field, str) else field
        while number >= 0x80:
            output.append(number & 0x7F | 0x80)
            number >>= 7
        output.append(number)
        output += field.encode() if isinstance(field, str) else b""
    return bytes(output)


def decode_varints(data):
    numbers, number, shift = [], 0, 0
    for byte in data:
        number, shift = number | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            numbers.append(number)
            number = shift = 0
    return numbers


def send_renames(context, sources, destinations, is_reused):
    """Renames the files of sources in one session, in frames of 10 groups of 3 calls."""
    client_id = random.getrandbits(63) | 1
    with context.wrap_socket(socket.create_connection(("127.0.0.1", BASE_PORT), timeout=5)) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

        def send_frame(frame):
            connection.sendall(struct.pack("<I", len(frame)) + frame)

        send_frame(encode_fields(HELLO_INDEX, PROTOCOL_VERSION, client_id, "host", 1, "user", "program", 0))
        _, _, _, request_epoch = decode_varints(connection.recv(4096)[4:])[:4]
        call_id = 0
        for directory in sources:
            for first_index in range(0, FILE_COUNT, 30):
                frame = b""
                for index in range(first_index, first_index + 30):
                    sequence = 1 + (call_id // 3 if is_reused else call_id)
                    call_id += 1
                    timeout_ms = 1000 if index % 3 == 2 else random.randint(1, 4) * (1 + index % 3)
                    frame += encode_fields(
                        CALL_INDEX, call_id, timeout_ms, MUTATION_INDEX,
                        client_id, sequence, 0, request_epoch, False, 1000, 1000, 0, 0, directory, f"f{index}",
                        RENAME_INDEX, random.choice(destinations), "target", False, False, 0, False, False,
                        0, False)
                send_frame(frame)
                time.sleep(0.005)
        time.sleep(0.3)


def run_reused_sequences(deployment):
    deployment.start_cluster()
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
    with deployment.open_client() as admin:
        admin.mkdir("/scratch", 0o1777)

    end_time = time.monotonic() + 40
    round_count = 0
    while time.monotonic() < end_time and not deployment.list_server_exits():
        round_count += 1
        with fieldlock.Client(str(user_config_path), timeout=5) as user:
            directories = [capture_result(lambda: user.mkdir(f"/scratch/{round_count}-{index}", fragment_count=1))
                           for index in range(8)]
            if not all(isinstance(directory, int) for directory in directories):
                continue
            sources, destinations = directories[:4], directories[4:]
            user.create_many((directory, f"f{index}") for directory in sources for index in range(FILE_COUNT))
        capture_result(send_renames, context, sources, destinations, "--control" not in sys.argv)
    time.sleep(6)
    exits = deployment.list_server_exits()
    check_condition(not exits, f"{len(exits)} servers exited in {round_count} rounds: {set(exits)}")
    for _ in range(2 if exits else 0):
        deployment.stop_servers(signal_number=signal.SIGKILL)
        deployment.start_servers()
        time.sleep(10)
        exits = deployment.list_server_exits()
        check_condition(not exits, f"{len(exits)} servers exited after a restart without clients")


run_reproduction(run_reused_sequences)
