"""Counts the connected clients of a cluster."""

import json
import subprocess
import time
from pathlib import Path

from .waiting import START_TIMEOUT_SECONDS, wait_until


def count_connected_clients(command_path: Path, config_path: Path) -> int:
    """A client counts once, also while it tries several servers. A server that does not answer counts as empty."""
    lines = subprocess.run([command_path, "sessions", "--config", config_path, "--json"], capture_output=True).stdout
    sessions = (session for line in lines.splitlines() for session in json.loads(line).get("sessions", []))
    return len({session["client"] for session in sessions if session["is_connected"]})


def measure_reconnect_seconds(
    command_path: Path, config_path: Path, expected_count: int, timeout_seconds: float = START_TIMEOUT_SECONDS
) -> float:
    """Prints each sample. The result is an upper bound, which includes the duration of the last sample."""
    start_time = time.monotonic()

    def are_all_connected() -> bool:
        time.sleep(0.25)
        count = count_connected_clients(command_path, config_path)
        print(f"{count} of {expected_count} sessions after {time.monotonic() - start_time:.1f} s", flush=True)
        return count >= expected_count

    wait_until(are_all_connected, f"{expected_count} connected sessions", timeout_seconds)
    return time.monotonic() - start_time
