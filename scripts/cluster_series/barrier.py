"""Synchronizes the machines of a series."""

import gzip
import json
import shutil
import socket
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import Any

from .waiting import START_TIMEOUT_SECONDS, wait_until

CHUNK_BYTES = 1 << 20


class Barrier:
    """An all-gather of JSON values through machine 0. It is neither authenticated nor encrypted."""

    def __init__(self, host: str, port: int, index: int, machine_count: int, timeout_seconds: float) -> None:
        self.index = index
        connections: list[socket.socket] = []

        def try_connect() -> bool:
            with suppress(OSError):
                connections.append(socket.create_connection((host, port), timeout=10))
            return bool(connections)

        if index == 0:
            with socket.create_server((host, port), backlog=machine_count) as listener:
                listener.settimeout(START_TIMEOUT_SECONDS)
                connections.extend(listener.accept()[0] for _ in range(machine_count - 1))
        else:
            wait_until(try_connect, f"{host}:{port}")
        for connection in connections:
            connection.settimeout(timeout_seconds)
        self.streams = [connection.makefile("rwb") for connection in connections]

    def send_line(self, value: Any) -> None:
        line = json.dumps(value).encode() + b"\n"
        for stream in self.streams:
            stream.write(line)
            stream.flush()

    def receive_lines(self) -> list[Any]:
        lines = [stream.readline() for stream in self.streams]
        if not all(lines):
            raise ConnectionError("another machine has left the series")
        return [json.loads(line) for line in lines]

    def gather_values(self, value: Any) -> list[Any]:
        """Returns the values of all machines by index on machine 0, and an empty list on the others."""
        if self.index != 0:
            self.send_line([self.index, value])
            self.receive_lines()
            return []
        values = [value, *(each for _, each in sorted(self.receive_lines()))]
        self.send_line(None)
        return values

    def broadcast_value(self, value: Any = None) -> Any:
        """Waits for all machines, and returns the value of machine 0."""
        if self.index != 0:
            self.send_line(None)
            return self.receive_lines()[0]
        self.receive_lines()
        self.send_line(value)
        return value

    def gather_files(self, path: Path | None, output_path: Path) -> None:
        """Machine 0 writes the concatenation of each machine's `path` to `output_path`, in gzip format."""
        with tempfile.TemporaryFile(dir=output_path.parent) as compressed:
            if path:
                with path.open("rb") as source, gzip.GzipFile(fileobj=compressed, mode="wb", compresslevel=1) as sink:
                    shutil.copyfileobj(source, sink, CHUNK_BYTES)
            byte_count = compressed.tell()
            compressed.seek(0)
            if self.index != 0:
                self.send_line(byte_count)
                shutil.copyfileobj(compressed, self.streams[0], CHUNK_BYTES)
                self.streams[0].flush()
            else:
                with output_path.open("wb") as output:
                    shutil.copyfileobj(compressed, output, CHUNK_BYTES)
                    for stream, byte_count in zip(self.streams, self.receive_lines()):
                        for offset in range(0, byte_count, CHUNK_BYTES):
                            output.write(stream.read(min(CHUNK_BYTES, byte_count - offset)))
        # It fails if a connection closed within its file.
        self.broadcast_value()
