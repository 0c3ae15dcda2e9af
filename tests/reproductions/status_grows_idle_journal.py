"""Each `cluster status` adds 4 KiB to the journal of an idle server, and no checkpoint ever trims it.

Steps: start a server, create one file, and run `cluster status` twice a second for 240 s, with no other request.
Expected: the journal's first segment is deleted once it is full, or the journal grows by less than 1 MiB.
With --control, a chmod follows each status.
"""
import sys
import time

from harness import check_condition, run_reproduction

DURATION_S = 240


def get_journal_bytes(deployment):
    """Omits the preallocated zeros at the end of each segment."""
    paths = (deployment.server_directories[0] / "data").rglob("*.segment")
    return {path.name: len(path.read_bytes().rstrip(b"\0")) for path in paths}


def poll_status(deployment):
    deployment.start_cluster(1)
    deployment.run_cli("create", "--uid", 0, "/file")
    time.sleep(12)
    initial_bytes = get_journal_bytes(deployment)
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        deployment.run_cli("cluster", "status")
        if "--control" in sys.argv:
            deployment.run_cli("chmod", "--uid", 0, 644, "/file")
        time.sleep(0.5)
    time.sleep(12)
    final_bytes = get_journal_bytes(deployment)
    growth_kib = (sum(final_bytes.values()) - sum(initial_bytes.values())) // 1024
    is_trimmed = min(initial_bytes) not in final_bytes
    check_condition(is_trimmed or growth_kib < 1024, f"the journal grew by {growth_kib} KiB; trimmed: {is_trimmed}")


run_reproduction(poll_status)
