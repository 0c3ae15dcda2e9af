"""The line that machine 0 prints for a run."""

from statistics import median
from typing import Any

from .counters import Counters, get_event_key


def get_rates(machines: list[Counters], name: str) -> list[float]:
    return [machine.get(name, 0) / machine["seconds"] for machine in machines]


def get_thread_shares(machine: Counters, name_prefix: str = "") -> list[float]:
    prefix = "thread_run_seconds:" + name_prefix
    return [value / machine["seconds"] for name, value in machine.items() if name.startswith(prefix)]


def get_busiest_thread_share(machines: list[Counters]) -> float:
    return max((share for machine in machines for share in get_thread_shares(machine)), default=0)


def format_servers(servers: list[Counters], job_rate: float) -> list[str]:
    compaction_cores = [sum(get_thread_shares(server, "rocksdb:low")) for server in servers]
    relaying_count = sum(rate > 0 for rate in get_rates(servers, get_event_key("mesh.relayed_frames")))
    return [
        f"segments/job {sum(get_rates(servers, 'machine_segments')) / job_rate:.1f} "
        f"({sum(get_rates(servers, 'socket_segments')) / job_rate:.1f} own)",
        f"busiest server thread {get_busiest_thread_share(servers):.0%}",
        f"min/median compaction cores {min(compaction_cores):.2f}/{median(compaction_cores):.2f}",
        f"max stolen cores {max(get_rates(servers, 'stolen_seconds')):.1f}",
        *([f"{relaying_count} servers used relays"] if relaying_count else []),
    ]


def format_mounts(report: dict[str, Any], generators: list[Counters], job_rate: float) -> list[str]:
    return [
        f"mounts {sum(get_rates(generators, 'mount_run_seconds')) / job_rate * 1e6:.0f} us/job",
        f"max busy generator cores {max(get_rates(generators, 'busy_seconds')):.1f}",
        f"{report['verification']['compared_file_count']} files compared",
    ]


def format_summary(report: dict[str, Any], server_count: int, generator_count: int) -> str:
    servers, others = report["machines"][:server_count], report["machines"][server_count:]
    generators, stores = others[:generator_count], others[generator_count:]
    job_rate = max(report["jobs_per_second"], 1)
    latencies = ", ".join(
        f"{name} {operation['p50_ms']}/{operation['p99_ms']}/{operation['max_ms']}"
        for name, operation in report["operations"].items()
        if name in ("create", "stat")
    )
    parts = [
        f"{report['name']}: {job_rate:.0f} jobs/s, job p99 {report['job_p99_ms']}, p50/p99/max {latencies}",
        *(format_servers(servers, job_rate) if servers else []),
        f"busiest generator thread {get_busiest_thread_share(generators):.0%}",
        *(format_mounts(report, generators, job_rate) if "mount_run_seconds" in generators[0] else []),
        *([f"max busy store cores {max(get_rates(stores, 'busy_seconds')):.1f}"] if stores else []),
        f"{report['verification']['violation_count']} violations",
        "; ".join(report["missed_limits"]) or "within all limits",
    ]
    return ", ".join(parts)
