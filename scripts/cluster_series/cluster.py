"""This machine's part of a cluster: a client configuration, and on a server's machine that server."""

import argparse
import os
import re
import secrets
import shutil
import subprocess
import tempfile
import time

from .barrier import Barrier
from .counters import Counters, read_metrics, read_socket_segments
from .store import ACCESS_KEY_ID, get_store_location, start_store_server
from .waiting import wait_until
from .workspace import Process, Workspace

# Offsets from --base-port, on which machine 0 serves the barriers.
CLOCK_PORT_OFFSET = 2
SERVER_PORT_OFFSET = 3
PORTS_PER_SERVER = 3


def get_client_port(series: argparse.Namespace, server_id: int) -> int:
    return int(series.base_port) + SERVER_PORT_OFFSET + PORTS_PER_SERVER * server_id


def apply_settings(config_text: str, settings: list[str]) -> str:
    for key, value in (setting.split("=", 1) for setting in settings):
        config_text = f"{key} = {value}\n" + re.sub(rf"(?m)^{re.escape(key)} = .*\n", "", config_text)
    return config_text


class Cluster(Workspace):
    def __init__(self, series: argparse.Namespace, options: argparse.Namespace, barrier: Barrier) -> None:
        super().__init__(series, options, "server.log")
        self.barrier = barrier
        self.is_server: bool = series.index < len(series.servers)
        self.client_config_path = self.directory / "client.toml"
        self.server_config_path = self.directory / "server.toml"
        self.server: Process | None = None
        self.is_signaled = False

    def close(self) -> None:
        super().close()
        # Otherwise the next cluster's syncs wait for the deletion.
        subprocess.run(["sync", "--file-system", self.series.data_directory], check=True)

    def set_up(self) -> None:
        secret_key = self.start_store() if self.series.stores else ""
        texts = self.barrier.broadcast_value(self.make_config_texts(secret_key) if self.series.index == 0 else None)
        self.client_config_path.touch(0o600)
        self.client_config_path.write_text(texts[-1])
        if self.is_server:
            self.server_config_path.touch(0o600)
            self.server_config_path.write_text(apply_settings(texts[self.series.index], self.options.server_setting))
            (self.directory / "first-start").touch()
            self.wait_for_start(self.start_server(), self.is_ready)
        self.barrier.broadcast_value()

    def start_store(self) -> str:
        """Returns the secret key."""
        paths = self.barrier.gather_values(str(self.directory.resolve() / "drive"))
        paths, secret_key = self.barrier.broadcast_value([paths, secrets.token_hex(16)])
        first_index = len(self.series.hosts) - len(self.series.stores)
        if self.series.index >= first_index:
            start_store_server(self, self.series.index - first_index, paths[first_index:], secret_key)
        self.barrier.broadcast_value()
        return str(secret_key)

    def make_config_texts(self, secret_key: str) -> list[str]:
        """Returns each server's configuration, and then the clients'."""
        if self.series.config:
            return [self.series.config.read_text()]
        directory = self.directory / "cluster"
        flags = ["--directory", directory, "--hosts", ",".join(self.series.servers)]
        flags += ["--base-port", get_client_port(self.series, 0), *self.options.init_flag]
        environment = {}
        if self.series.stores:
            flags += ["--store", get_store_location(self.series)]
            environment = {"AWS_ACCESS_KEY_ID": ACCESS_KEY_ID, "AWS_SECRET_ACCESS_KEY": secret_key}
        self.run_process(["fieldlock", "cluster", "init", *flags], environment)
        names = [*(f"server-{index}/server.toml" for index in range(len(self.series.servers))), "client.toml"]
        return [(directory / name).read_text() for name in names]

    def start_server(self) -> Process:
        self.is_signaled = False
        self.server = self.start_process("server", ["fieldlockd", "--config", self.server_config_path])
        return self.server

    def signal_server(self, signal_number: int) -> None:
        assert self.server
        self.is_signaled = True
        self.server.send_signal(signal_number)

    def delete_data(self) -> None:
        shutil.rmtree(self.directory / "data")

    def find_server_error(self) -> str | None:
        """Waits for a restarted server to catch up."""
        if self.server is None or self.is_signaled:
            return None
        server = self.server
        wait_until(lambda: server.poll() is not None or self.is_ready(), "a ready server", self.series.timeout)
        return None if server.poll() is None else f"fieldlockd exited with {server.poll()}: {self.read_log_tail()}"

    def is_ready(self) -> bool:
        return self.read_metrics().get("fieldlock_ready") == 1

    def read_metrics(self) -> Counters:
        return read_metrics(get_client_port(self.series, self.series.index) + 2) if self.is_server else {}

    def read_segments(self) -> Counters:
        # On a shared host, each server would list the sockets of all, which takes quadratic time.
        if not self.is_server or self.series.hosts.count(self.series.hosts[self.series.index]) > 1:
            return {}
        end_port = get_client_port(self.series, len(self.series.servers))
        return read_socket_segments(get_client_port(self.series, 0), end_port - 1)

    def start_full_compaction(self) -> None:
        """Occupies disk space until the server reports a low disk, which makes it compact its whole store. See
        docs/design/storage.md. The compaction continues after the space has been released."""
        metrics = self.read_metrics()
        margin_bytes = min(256 << 20, int(metrics["fieldlock_disk_capacity_bytes"]) // 4)
        available_bytes = int(1.5 * (metrics["fieldlock_store_size_bytes"] + margin_bytes))
        with tempfile.TemporaryFile(dir=self.directory) as padding:
            while not self.is_disk_low():
                # A step must not skip the range in which the disk is low and a compaction still fits.
                available_bytes -= available_bytes // 10 + margin_bytes // 4
                if available_bytes < margin_bytes // 4:
                    raise ChildProcessError(f"server {self.series.index} did not report a low disk")
                if (byte_count := shutil.disk_usage(self.directory).free - available_bytes) > 0:
                    os.posix_fallocate(padding.fileno(), os.fstat(padding.fileno()).st_size, byte_count)
                time.sleep(0.6)  # The server measures its disk every 100 ms, and publishes metrics every 250 ms.
        wait_until(lambda: not self.is_disk_low(), "the end of the low disk state")

    def is_disk_low(self) -> bool:
        return self.read_metrics().get("fieldlock_disk_low") == 1
