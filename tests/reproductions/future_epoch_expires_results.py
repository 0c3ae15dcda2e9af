"""A single-user client makes the servers drop other clients' stored results within seconds.

1. An admin's session has a mutation with an unknown outcome.
2. With a single-user certificate (uid 1000), and without the library, send a rename in each of the user's 64
directories
   whose request epoch is 480 ahead of the server's, twice a second.
3. Restart the three servers one at a time, as a rolling upgrade does. 4. Resend the mutation of step 1.

Expected: the resend returns the mutation's result, because under a minute has passed.
With --control, the renames have the server's epoch.
"""
import random
import socket
import ssl
import struct
import sys
import threading
import time
import tomllib

from harness import BASE_PORT, capture_result, check_condition, fieldlock, make_unknown_outcome_error, run_reproduction

PROTOCOL_VERSION = 2
HELLO_INDEX, CALL_INDEX, MUTATION_INDEX, RENAME_INDEX = 0, 1, 1, 6
EPOCH_LEAD = 0 if "--control" in sys.argv else 480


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


def send_renames(context, directories, observed_epochs):
    client_id = random.getrandbits(63) | 1
    address = ("127.0.0.1", BASE_PORT + 3 * random.randrange(3))
    with context.wrap_socket(socket.create_connection(address, timeout=2)) as connection:
        def send_frame(frame):
            connection.sendall(struct.pack("<I", len(frame)) + frame)

        send_frame(encode_fields(HELLO_INDEX, PROTOCOL_VERSION, client_id, "host", 1, "user", "program", 0))
        welcome = decode_varints(connection.recv(4096)[4:])
        if len(welcome) < 4 or welcome[0] != 0:
            return
        observed_epochs.append(welcome[3])
        send_frame(b"".join(
            encode_fields(CALL_INDEX, sequence, 1000, MUTATION_INDEX, client_id, sequence, 0, welcome[3] + EPOCH_LEAD,
                          False, 1000, 1000, 0, 0, directory, source, RENAME_INDEX, directory, destination, False,
                          False, 0, False, False, 0, False)
            for sequence, (directory, source, destination) in
            enumerate(((directory, *names) for directory in directories for names in ("ab", "ba")), 1)))
        time.sleep(0.3)


def expire_foreign_results(deployment):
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
    admin = deployment.open_client()
    admin.mkdir("/scratch", 0o1777)
    with fieldlock.Client(str(user_config_path)) as user:
        directories = user.mkdir_many(f"/scratch/{index}" for index in range(64))
        user.create_many((directory, "a") for directory in directories)
    unknown_error = make_unknown_outcome_error(admin)
    start_time = time.monotonic()
    observed_epochs = []
    stop_event = threading.Event()

    def send_until_stopped():
        while not stop_event.wait(0.2):
            capture_result(send_renames, context, directories, observed_epochs)

    threading.Thread(target=send_until_stopped, daemon=True).start()
    for server_id in range(3):
        time.sleep(2)
        deployment.stop_servers(server_id)
        time.sleep(2)
        deployment.start_servers(server_id)
        deployment.wait_for_cluster()
    stop_event.set()
    print(f"the request epoch went from {observed_epochs[0]} to {max(observed_epochs)}")
    time.sleep(20)
    try:
        result = admin.resend(unknown_error)
    except OSError as error:
        result = error
    check_condition(not isinstance(result, OSError),
                    f"after {time.monotonic() - start_time:.0f} s, the resend returned {result!r}")


run_reproduction(expire_foreign_results)
