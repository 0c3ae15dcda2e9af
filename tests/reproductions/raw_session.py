"""A client that encodes the protocol itself, for the scripts that send what the library never sends."""
import random
import re
import socket
import ssl
import struct
import time
import tomllib

from harness import BASE_PORT

HELLO_INDEX, CALL_INDEX = 0, 1
WELCOME_INDEX, REJECTION_INDEX, CALL_RESULT_INDEX = 0, 1, 2
CALL_END = 0, 0, 0  # The fields of a Call after its body: no sent_time, no signed handles, and no job.
USER_ID = 1000


class ProtocolError(Exception):
    """The server does not understand the script. It is no OSError, so capture_result does not hide it."""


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


class RawUser:
    """A new single-user certificate for USER_ID, and the protocol version of the running servers."""

    def __init__(self, deployment):
        self.config_path = deployment.root / "user.toml"
        deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                           "--name", "user", "--uid", USER_ID, "--gid", USER_ID, "--output", self.config_path)
        credentials = tomllib.loads(self.config_path.read_text())["tls"]
        key_path = deployment.root / "user.pem"
        key_path.write_text(credentials["certificate"] + credentials["private_key"])
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.context.check_hostname = False
        self.context.load_verify_locations(cadata=credentials["authority_certificate"])
        self.context.load_cert_chain(key_path)
        self.answer_count = 0
        self.protocol_errors = []
        self.protocol_version = self.query_protocol_version()

    def query_protocol_version(self):
        """Returns the last version that the server names when it refuses version 0."""
        with RawSession(self) as session:
            session.send_frame(encode_fields(HELLO_INDEX, 0))
            rejection = session.receive_frame()
        match = re.search(rb"\d+ to (\d+)", rejection)
        if not match:
            raise ProtocolError(f"the refusal of version 0 names no supported versions: {rejection}")
        return int(match[1])

    def raise_protocol_error(self, message):
        self.protocol_errors.append(message)  # For require_answers, since the caller may be another thread.
        raise ProtocolError(message)

    def require_answers(self):
        """Raises ProtocolError unless the servers decoded every frame, and answered or refused a call."""
        if self.protocol_errors or not self.answer_count:
            raise ProtocolError(self.protocol_errors[0] if self.protocol_errors else "the servers answered no call")


class RawSession:
    """One connection. Its methods raise OSError after a timeout, or once the server has closed it."""

    def __init__(self, user, server_id=0, timeout_s=30):
        self.user = user
        self.timeout_s = timeout_s
        self.client_id = random.getrandbits(63) | 1
        self.request_epoch = None
        self.input = b""
        self.connection = user.context.wrap_socket(
            socket.create_connection(("127.0.0.1", BASE_PORT + 3 * server_id), timeout_s))
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.connection.close()

    def exchange_hello(self):
        process = "host", 1, "user", "program"
        self.send_frame(encode_fields(HELLO_INDEX, self.user.protocol_version, self.client_id, *process, 0, 0))
        frame = self.receive_frame()
        if frame[0] == REJECTION_INDEX:
            self.user.raise_protocol_error(f"the server refused Hello: {frame}")
        if frame[0] != WELCOME_INDEX:
            raise ConnectionError(f"the server sent message {frame[0]} instead of Welcome")
        self.request_epoch = decode_varints(frame)[3]

    def send_frame(self, frame):
        self.connection.settimeout(self.timeout_s)
        self.connection.sendall(struct.pack("<I", len(frame)) + frame)

    def receive_frame(self, timeout_s=None):
        self.connection.settimeout(timeout_s or self.timeout_s)
        while len(self.input) < (end := 4 + int.from_bytes(self.input[:4], "little")):
            data = self.connection.recv(65536)
            if not data:
                raise ConnectionError("the server closed the connection")
            self.input += data
        frame, self.input = self.input[4:end], self.input[end:]
        if b"the frame is malformed" in frame:
            self.user.raise_protocol_error("the server cannot decode a frame of this script")
        if self.request_epoch is not None and frame[0] in (REJECTION_INDEX, CALL_RESULT_INDEX):
            self.user.answer_count += 1
        return frame

    def discard_frames(self, duration_s):
        end_time = time.monotonic() + duration_s
        try:
            while (remaining_s := end_time - time.monotonic()) > 0:
                self.receive_frame(remaining_s)
        except TimeoutError:
            pass
