"""Reads the counters of this machine, its processes and its server."""

import os
import re
import shutil
import subprocess
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

from .workspace import Process

Counters = dict[str, float]


def read_machine_counters() -> Counters:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    tick_rate = os.sysconf("SC_CLK_TCK")
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    tcp = dict(zip(names[1:], map(int, values[1:])))
    return {
        "seconds": time.monotonic(),
        "busy_seconds": (sum(ticks[:3]) + sum(ticks[5:7])) / tick_rate,
        "user_seconds": sum(ticks[:2]) / tick_rate,
        "idle_seconds": ticks[3] / tick_rate,
        "disk_wait_seconds": ticks[4] / tick_rate,
        "stolen_seconds": ticks[7] / tick_rate,
        "machine_segments": tcp["InSegs"] + tcp["OutSegs"],
        "retransmitted_segments": tcp["RetransSegs"],
    }


def read_thread_counters(process: Process) -> Counters:
    counters = {}
    with suppress(OSError):
        for task in Path(f"/proc/{process.pid}/task").iterdir():
            name = f"{(task / 'comm').read_text().strip()}/{task.name}"
            run_ns, wait_ns = map(int, (task / "schedstat").read_text().split()[:2])
            counters[f"thread_run_seconds:{name}"] = run_ns / 1e9
            counters[f"thread_wait_seconds:{name}"] = wait_ns / 1e9
    return counters


def sum_process_counters(name: str, processes: list[Process]) -> Counters:
    """Returns how long all their threads have run, and have waited for a core."""
    sums: Counters = {}
    for process in processes:
        for key, value in read_thread_counters(process).items():
            sum_key = name + key.split(":")[0].removeprefix("thread")
            sums[sum_key] = sums.get(sum_key, 0) + value
    return sums


def read_socket_segments(first_port: int, last_port: int) -> Counters:
    """Returns the segment count of each open connection with a port in that range, or nothing without ss."""
    if not shutil.which("ss"):
        return {}
    condition = " or ".join(f"( {end} >= :{first_port} and {end} <= :{last_port} )" for end in ("sport", "dport"))
    text = subprocess.check_output(["ss", "-tinHO", "state", "established", condition], text=True)
    return {
        " ".join(line.split()[2:4]): sum(map(int, re.findall(r" segs_(?:in|out):(\d+)", line)))
        for line in text.splitlines()
    }


def read_metrics(port: int) -> Counters:
    """Returns the metrics of the local server, or nothing if it does not answer."""
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=2) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line and line[0] != "#")}


def get_event_key(event: str) -> str:
    return f'fieldlock_events_total{{event="{event}"}}'


def subtract_counters(end: Counters, start: Counters) -> Counters:
    return {name: value - start.get(name, 0) for name, value in end.items() if value != start.get(name, 0)}
