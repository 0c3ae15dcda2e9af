"""A single user reads the sizes of files beneath a closed directory, by their inode numbers.

1. Through a mount, root writes 12,345 bytes to /private/file. /private has mode 0700, and the file 0600.
2. With a single-user certificate (uid 1000), the library's stat by handle gives EACCES.
3. With that certificate, and without the library, send the content call ContentUsageRead for that inode number.

Expected: the reply does not contain the size ("each call by handle needs search permission on all ancestors").
With --control, step 3 sends a ReadCall for the size group instead.
"""
import socket
import ssl
import struct
import sys
import tomllib

from harness import BASE_PORT, capture_result, check_condition, fieldlock, run_reproduction

PROTOCOL_VERSION = 2
HELLO_INDEX, CALL_INDEX, READ_CALL_INDEX, CONTENT_CALL_INDEX, USAGE_READ_INDEX, SIZE_GROUP = 0, 1, 0, 11, 3, 8
FILE_SIZE = 12345


def encode_varints(*numbers):
    output = bytearray()
    for number in numbers:
        while number >= 0x80:
            output.append(number & 0x7F | 0x80)
            number >>= 7
        output.append(number)
    return bytes(output)


def run_usage_read(deployment):
    deployment.start_cluster()
    user_config_path = deployment.root / "user.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                       "--name", "user", "--uid", 1000, "--gid", 1000, "--output", user_config_path)
    path = deployment.start_mount("mount") / "private/file"
    path.parent.mkdir(0o700)
    path.write_bytes(bytes(FILE_SIZE))
    path.chmod(0o600)
    inode = path.stat().st_ino
    with fieldlock.Client(str(user_config_path)) as client:
        assert capture_result(client.stat, inode) == "EACCES"
    credentials = tomllib.loads(user_config_path.read_text())["tls"]
    key_path = deployment.root / "user.pem"
    key_path.write_text(credentials["certificate"] + credentials["private_key"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(cadata=credentials["authority_certificate"])
    context.load_cert_chain(key_path)
    if "--control" in sys.argv:
        body = (READ_CALL_INDEX, 1000, 1000, 0, inode, 0, SIZE_GROUP, 0, 0, 0, 0, 0, 0, 0, 0)
    else:
        body = (CONTENT_CALL_INDEX, USAGE_READ_INDEX, 1, inode, 0)
    with context.wrap_socket(socket.create_connection(("127.0.0.1", BASE_PORT), timeout=10)) as connection:
        for message in ((HELLO_INDEX, PROTOCOL_VERSION, 1, 0, 0, 0, 0, 0), (CALL_INDEX, 1, 5000, *body, 0)):
            frame = encode_varints(*message)
            connection.sendall(struct.pack("<I", len(frame)) + frame)
            reply = connection.recv(4096)[4:]
    check_condition(encode_varints(FILE_SIZE) not in reply,
                    f"the reply is {reply.hex(' ')}; the size is encoded as {encode_varints(FILE_SIZE).hex(' ')}")


run_reproduction(run_usage_read)
