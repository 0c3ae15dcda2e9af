"""A cluster with slow servers, disks and links, and the generator in stress_load.cc."""
import asyncio
import json
import os
import re
import signal
import struct
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness import BASE_PORT, PREFIX, Deployment, check_condition

SOURCE_DIRECTORY = Path(__file__).resolve().parent


def compile_source(deployment: Deployment, name: str, *flags: str) -> Path:
    output_path = deployment.root / Path(name).stem
    subprocess.run(["clang++-19", "-std=c++23", "-O2", "-w", "-pthread", SOURCE_DIRECTORY / name, *flags, "-o",
                    output_path], check=True)
    return output_path


class DelayingProxy:
    """Forwards loopback ports, and delays the bytes of each direction by delay_s."""

    def __init__(self) -> None:
        self.delay_s = 0.0
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add_route(self, port: int, target_port: int) -> None:
        async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
                await asyncio.gather(self.copy_bytes(reader, target_writer), self.copy_bytes(target_reader, writer))
            except OSError:
                writer.close()

        asyncio.run_coroutine_threadsafe(asyncio.start_server(forward_connection, "127.0.0.1", port),
                                         self.loop).result()

    async def copy_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        due_s = 0.0
        while chunk := await reader.read(1 << 20):
            due_s = max(due_s + 1e-6, self.loop.time() + self.delay_s)
            self.loop.call_at(due_s, writer.write, chunk)
        self.loop.call_at(due_s + 1e-6, writer.close)


class StressCluster:
    """Servers with distinct loopback addresses, so that they replicate as they do on separate hosts.

    The link between the two servers of proxied_link passes through self.proxy.
    """

    def __init__(self, deployment: Deployment, server_count: int = 5, init_flags: tuple[object, ...] = (),
                 proxied_link: tuple[int, ...] = (), **server_settings: object) -> None:
        self.deployment = deployment
        self.generator_path = compile_source(deployment, "stress_load.cc", f"-I{PREFIX}/include", f"-L{PREFIX}/lib",
                                             f"-Wl,-rpath,{PREFIX}/lib", "-lfieldlock")
        self.preload_path = compile_source(deployment, "slow_storage.cc", "-shared", "-fPIC")
        deployment.server_directories = [deployment.cluster_directory / f"server-{index}"
                                         for index in range(server_count)]
        deployment.run_cli("cluster", "init", "--directory", deployment.cluster_directory, "--base-port", BASE_PORT,
                           "--hosts", ",".join(f"127.0.0.{index + 2}" for index in range(server_count)), *init_flags)
        if proxied_link:
            self.proxy = DelayingProxy()
        settings = {"realtime_threads": "false", "session_loops": 1, "shard_loops": 1, **server_settings}
        for server_id, directory in enumerate(deployment.server_directories):
            text = (directory / "server.toml").read_text()
            for key, value in settings.items():
                text = f"{key} = {value}\n" + re.sub(rf"(?m)^{key} .*\n", "", text)
            if server_id in proxied_link:
                peer_id = sum(proxied_link) - server_id
                port, peer_port = BASE_PORT + 50 + server_id, BASE_PORT + 3 * peer_id + 1
                self.proxy.add_route(port, peer_port)
                text = text.replace(f'  "127.0.0.{peer_id + 2}:{peer_port}"', f'  "127.0.0.1:{port}"')
                text = re.sub(r'peer_listen_address = "[\d.]+', 'peer_listen_address = "0.0.0.0', text)
            (directory / "server.toml").write_text(text)
            (directory / "storage-delay").write_bytes(bytes(8))
        for server_id in range(server_count):
            self.start_server(server_id)
        deployment.wait_for_cluster()

    def start_server(self, server_id: int) -> None:
        directory = self.deployment.server_directories[server_id]
        environment = {**os.environ, "LD_PRELOAD": str(self.preload_path),
                       "STORAGE_DELAY_PATH": str(directory / "storage-delay")}
        with open(directory / "server.log", "ab") as log_file:
            self.deployment.server_processes[server_id] = subprocess.Popen(
                [PREFIX / "bin/fieldlockd", "--config", directory / "server.toml"], stdout=log_file, stderr=log_file,
                env=environment)

    def get_status(self) -> dict[str, Any]:
        return json.loads(self.deployment.run_cli("cluster", "status", "--json", check=False).stdout.splitlines()[0])

    def is_up(self, server_id: int) -> bool:
        return self.get_status()["servers"][server_id]["state"] == "up"

    def describe_servers(self) -> str:
        """Returns the state and the count of led shards of each server."""
        return " ".join(f"{server.get('degradation', server['state'])}:{server['led_shard_count']}"
                        for server in self.get_status()["servers"])

    def run_generator(self, *arguments: object) -> list[dict[str, Any]]:
        output = subprocess.run([self.generator_path, *map(str, arguments)], check=True, text=True,
                                stdout=subprocess.PIPE).stdout
        return [json.loads(line) for line in output.splitlines()]

    def set_read_delay(self, server_id: int, delay_ms: float) -> None:
        with open(self.deployment.server_directories[server_id] / "storage-delay", "r+b") as file:
            file.write(struct.pack("II", 0, int(delay_ms * 1000)))

    def read_metric(self, server_id: int, name: str) -> float:
        """Returns the sum of the samples whose line starts with name."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{BASE_PORT + 3 * server_id + 2}/metrics", timeout=5) as response:
            lines = response.read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

    @contextmanager
    def cycle_pauses(self, server_id: int, stopped_ms: int, running_ms: int) -> Iterator[None]:
        process, is_done = self.deployment.server_processes[server_id], threading.Event()

        def send_signals() -> None:
            while not is_done.wait(running_ms / 1000):
                process.send_signal(signal.SIGSTOP)
                time.sleep(stopped_ms / 1000)
                process.send_signal(signal.SIGCONT)

        thread = threading.Thread(target=send_signals)
        thread.start()
        try:
            yield
        finally:
            is_done.set()
            thread.join()


class SteadyLoad:
    """The hot-directory job at `rate` files/s, with readers, admins, quota checks and bystanders."""

    def __init__(self, cluster: StressCluster, rate: int) -> None:
        self.cluster = cluster
        self.process = subprocess.Popen([cluster.generator_path, "steady", "/job", str(rate), "900"],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        self.process.stdout.readline()

    def report_window(self, label: str, start_s: float) -> dict[str, Any]:
        """Prints and returns the statistics of the calls from start_s until now."""
        end_s = time.monotonic()
        time.sleep(0.5)
        print(start_s, end_s, file=self.process.stdin)
        statistics = json.loads(self.process.stdout.readline())
        errors = statistics.pop("errors")
        cells = [f"{kind} {value['p50']:.1f}/{value['p99']:.0f}/{value['max']:.0f}"
                 for kind, value in statistics.items()]
        print(f"{label}: p50/p99/max ms: {', '.join(cells)}; errors {errors}; load average {os.getloadavg()[0]:.0f}")
        return statistics

    def measure_service(self, label: str, first_index: int) -> tuple[float, float]:
        """Returns the rate of 64 synchronous writers, and the bystanders' p99 in ms before they start."""
        start_s = time.monotonic()
        time.sleep(6)
        bystander_p99_ms = self.report_window(label, start_s)["bystander"]["p99"]
        create_rate = self.cluster.run_generator("create", "/job/hot", first_index, 999_999, 64, 5)[-1]["rate"]
        print(f"{label}: 64 writers create {create_rate} files/s; led shards: {self.cluster.describe_servers()}")
        return create_rate, bystander_p99_ms

    def check_recovery(self, healthy_service: tuple[float, float]) -> None:
        """Expects half of the healthy rate and 5 times the healthy p99, 10 s after the start of a fault."""
        time.sleep(10)
        rate, p99_ms = self.measure_service("under the fault", 20_000_000)
        rate_ratio, p99_ratio = rate / healthy_service[0], p99_ms / healthy_service[1]
        check_condition(rate_ratio >= 0.5, f"the writers keep {rate_ratio:.0%} of their rate")
        check_condition(p99_ratio <= 5, f"the bystanders' p99 is {p99_ratio:.1f} times its healthy value")
