"""A run of fieldlock-bench, with its faults."""

import json
import re
import signal
import threading
import time
from contextlib import suppress
from operator import itemgetter
from pathlib import Path
from typing import Any

from .cluster import CLOCK_PORT_OFFSET, Cluster
from .counters import (
    Counters,
    get_event_key,
    read_machine_counters,
    read_thread_counters,
    subtract_counters,
    sum_process_counters,
)
from .history import get_history_path
from .sessions import count_connected_clients, measure_reconnect_seconds
from .summary import format_summary
from .waiting import wait_until
from .workspace import Process, Workspace

PAUSED_MOUNT_SHARE = 0.01
# A slow server alternates between these two.
SLOW_STOP_SECONDS = 0.09
SLOW_RUN_SECONDS = 0.01


class WorkloadRun:
    """This machine's part of the run."""

    def __init__(self, workspace: Workspace, cluster: Cluster) -> None:
        self.workspace, self.cluster, self.barrier = workspace, cluster, cluster.barrier
        self.series, self.options = workspace.series, workspace.options
        self.generator_index: int | None = self.series.generator_index
        self.generator: Process | None = None
        mount_count = 0 if self.generator_index is None else self.options.mount_count
        self.mount_points = [workspace.directory / f"mount-{index}" for index in range(mount_count)]
        self.mounts: list[Process] = []
        self.paused_mount_count = 0  # The first ones.
        self.is_slow = False
        self.has_window_ended = threading.Event()
        workspace.callback(self.has_window_ended.set)
        self.history_path = workspace.directory / "history.jsonl"
        self.command_path: Path = self.options.bin / "fieldlock"
        self.start_counters: Counters = {}
        self.client_count = 0
        self.extra_report: dict[str, Any] = {}

    def measure_workload(self, network_tail_ms: float | None) -> bool:
        """Returns whether all generators exited with code 0, no server exited by itself, and no step failed on a
        mount that was not paused."""
        if self.options.mount_count:
            self.start_mounts(self.mount_points)
        if self.options.compact:
            if self.cluster.is_server:
                self.cluster.start_full_compaction()
            self.barrier.broadcast_value()
        if self.generator_index is not None:
            self.generator = self.start_generator(network_tail_ms)
        counters = self.measure_window()
        self.has_window_ended.set()
        error = None
        if self.generator and self.generator.wait(self.series.timeout) != 0:
            error = f"fieldlock-bench exited with {self.generator.returncode}: {self.workspace.read_log_tail()}"
        self.barrier.broadcast_value()
        error = error or self.cluster.find_server_error() or self.find_mount_error()
        report_text = (self.workspace.directory / "report").read_text() if self.generator_index == 0 else ""
        results = self.barrier.gather_values({"counters": counters, "error": error, "report": report_text})
        if results:
            self.write_report(results)
        if self.options.history:
            own_path = self.history_path if self.history_path.exists() else None
            self.barrier.gather_files(own_path, get_history_path(self.series, self.options))
        return bool(self.barrier.broadcast_value(all(result["error"] is None for result in results)))

    def find_mount_error(self) -> str | None:
        paused_paths = set(map(str, self.mount_points[:self.paused_mount_count]))
        failures = re.finditer(r"(?m)^\d+ steps failed on (.*?): .*", self.workspace.log_path.read_text())
        return next((failure[0] for failure in failures if failure[1] not in paused_paths), None)

    def start_mounts(self, paths: list[Path]) -> None:
        command = ["fieldlock", "mount", "--config", self.cluster.client_config_path]
        for path in paths:
            path.mkdir()
            self.mounts.append(self.workspace.start_process("mount", [*command, path], signal.SIGTERM))
        for path, process in zip(paths, self.mounts):
            self.workspace.callback(process.terminate)  # All mounts then stop concurrently.
            self.workspace.wait_for_start(process, path.is_mount)

    def start_generator(self, network_tail_ms: float | None) -> Process:
        flags = ["--config", self.cluster.client_config_path, "--json", "--duration", self.options.duration]
        flags += ["--run-id", self.options.name, "--process-count", len(self.series.generators)]
        flags += ["--process-index", self.generator_index]
        flags += ["--across-machines"] if network_tail_ms is None else ["--network-tail-ms", network_tail_ms]
        for name in ("workload", "rate", "warmup", "preload", "sessions", "io_threads"):
            if (value := getattr(self.options, name)) is not None:
                flags += ["--" + name.replace("_", "-"), value]
        if self.options.history:
            clock_address = f"{self.series.generators[0]}:{self.series.base_port + CLOCK_PORT_OFFSET}"
            flags += ["--history", self.history_path, "--clock-address", clock_address]
        if self.options.mount_count:
            flags += ["--mounts", *self.mount_points]
        command = ["fieldlock-bench"]
        if self.options.aliases:
            command = ["fieldlock", "run", "--", self.options.bin / "fieldlock-bench"]
        return self.workspace.start_process("report", [*command, *flags, *self.options.generator_flags])

    def wait_for_second(self, second: int) -> None:
        """Returns on all machines when every generator has logged that second of its window, or has exited."""
        if self.generator:
            generator = self.generator
            wait_until(
                lambda: generator.poll() is not None or f"\n{second:4} s " in self.workspace.log_path.read_text(),
                f"second {second} of the window",
                self.series.timeout,
            )
        self.barrier.broadcast_value()

    def read_counters(self) -> Counters:
        process = self.generator or self.cluster.server
        if not process:
            return read_machine_counters()
        mount_counters = sum_process_counters("mount", self.mounts)
        return read_machine_counters() | read_thread_counters(process) | mount_counters | self.cluster.read_metrics()

    def measure_window(self) -> Counters:
        """Returns the growth of this machine's counters between the first and the last second of the window."""
        self.wait_for_second(1)
        self.start_counters, start_segments = self.read_counters(), self.cluster.read_segments()
        if self.options.restart_all_at and self.series.index == 0:
            self.client_count = count_connected_clients(self.command_path, self.cluster.client_config_path)
        faults = [
            (self.options.pause_at, self.pause_last_generator),
            (self.options.pause_mounts_at, self.pause_mounts),
            (self.options.crash_at, self.crash_busiest_server),
            (self.options.slow_at, self.slow_busiest_server),
            (self.options.restart_all_at, self.restart_all_servers),
        ]
        for second, inject_fault in sorted((fault for fault in faults if fault[0]), key=itemgetter(0)):
            self.wait_for_second(second)
            inject_fault()
        self.wait_for_second(self.options.duration - 1)
        end = self.read_counters()
        gauges = {
            "socket_segments": sum(subtract_counters(self.cluster.read_segments(), start_segments).values()),
            "session_count": end.get("fieldlock_sessions", 0),
            "store_bytes": end.get("fieldlock_store_size_bytes", 0),
            "resident_bytes": end.get("process_resident_memory_bytes", 0),
        }
        return subtract_counters(end, self.start_counters) | gauges

    def pause_last_generator(self) -> None:
        if self.generator and self.generator_index == len(self.series.generators) - 1:
            self.generator.send_signal(signal.SIGSTOP)
            time.sleep(self.options.downtime)
            self.generator.send_signal(signal.SIGCONT)
            print(f"{self.options.name}: paused generator {self.generator_index}", flush=True)

    def pause_mounts(self) -> None:
        """Each paused mount is on another generator machine, if there are enough."""
        if self.generator_index is None:
            return
        generator_count = len(self.series.generators)
        total_count = max(round(PAUSED_MOUNT_SHARE * generator_count * len(self.mounts)), 1)
        self.paused_mount_count = len(range(generator_count - 1 - self.generator_index, total_count, generator_count))
        for mount in self.mounts[:self.paused_mount_count]:
            mount.send_signal(signal.SIGSTOP)
            threading.Timer(self.options.downtime, mount.send_signal, [signal.SIGCONT]).start()
            print(f"{self.options.name}: paused a mount of generator {self.generator_index}", flush=True)

    def is_busiest_server(self) -> bool:
        """Among those without a fault. All machines must call it."""
        count = -1.0
        if self.cluster.is_server and not (self.cluster.is_signaled or self.is_slow):
            counters = subtract_counters(self.read_counters(), self.start_counters)
            count = counters.get(get_event_key(self.options.crash_by), 0)
        counts = self.barrier.gather_values(count)
        return bool(self.barrier.broadcast_value(counts and counts.index(max(counts))) == self.series.index)

    def slow_busiest_server(self) -> None:
        def throttle_process(process: Process) -> None:
            while not self.has_window_ended.wait(SLOW_RUN_SECONDS):
                process.send_signal(signal.SIGSTOP)
                time.sleep(SLOW_STOP_SECONDS)
                process.send_signal(signal.SIGCONT)

        if self.is_busiest_server():
            self.is_slow = True
            threading.Thread(target=throttle_process, args=[self.cluster.server]).start()
            print(f"{self.options.name}: slowed server {self.series.index}", flush=True)

    def crash_busiest_server(self) -> None:
        if self.is_busiest_server():
            self.cluster.signal_server(signal.Signals["SIG" + self.options.crash_signal])
            print(f"{self.options.name}: sent SIG{self.options.crash_signal} to server {self.series.index}", flush=True)

    def restart_all_servers(self) -> None:
        if server := self.cluster.server:
            self.cluster.signal_server(signal.SIGKILL)
            server.wait()
            if self.series.index < self.options.wipe_count:
                self.cluster.delete_data()
        time.sleep(self.options.downtime)
        self.barrier.broadcast_value()
        if self.cluster.is_server:
            self.cluster.start_server()
        if self.series.index == 0:
            self.extra_report["reconnect_seconds"] = self.measure_reconnect()

    def measure_reconnect(self) -> float | None:
        """Returns None if the window ends first, because the generators then close their sessions."""
        timeout_seconds = self.options.duration - self.options.restart_all_at
        config_path = self.cluster.client_config_path
        with suppress(TimeoutError):
            return measure_reconnect_seconds(self.command_path, config_path, self.client_count, timeout_seconds)
        return None

    def write_report(self, results: list[dict[str, Any]]) -> None:
        errors = [(index, result["error"]) for index, result in enumerate(results) if result["error"] is not None]
        if errors:
            print(f"{self.options.name}: machine {errors[0][0]}: {errors[0][1]}", flush=True)
        if text := results[len(self.series.servers)]["report"]:
            report = json.loads(text) | self.extra_report
            report |= {"name": self.options.name, "machines": [each["counters"] for each in results]}
            with Path(self.series.output_directory, "reports.jsonl").open("a") as output:
                print(json.dumps(report), file=output)
            print(format_summary(report, len(self.series.servers), len(self.series.generators)), flush=True)
