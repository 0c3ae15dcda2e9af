"""Runs servers whose syncs a script can delay."""
import os
import subprocess
import sys
import time
from pathlib import Path

HUNG_DELAY_MS = 10**9


def set_sync_delay(deployment, server_id, delay_ms):
    descriptor = os.open(deployment.root / f"delay-{server_id}", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, delay_ms.to_bytes(4, sys.byteorder))
    os.close(descriptor)


def start_cluster(deployment, server_count=3, **server_settings):
    library_path = deployment.root / "slow_syncs.so"
    source_path = Path(__file__).with_suffix(".cc")
    subprocess.run(["clang++-19", "-shared", "-fPIC", source_path, "-o", library_path], check=True)
    deployment.initialize_cluster(server_count, **server_settings)
    for server_id in range(server_count):
        set_sync_delay(deployment, server_id, 0)
        os.environ.update(LD_PRELOAD=str(library_path), SYNC_DELAY_PATH=str(deployment.root / f"delay-{server_id}"))
        deployment.start_servers(server_id)
    del os.environ["LD_PRELOAD"]
    deployment.wait_for_cluster()


def stall_periodically(deployment, server_ids, stop_event):
    """Every 2 s, the syncs of server_ids take 400 ms for 0.5 s."""
    while not stop_event.wait(1.5):
        for delay_ms, duration_s in ((400, 0.5), (0, 0)):
            for server_id in server_ids:
                set_sync_delay(deployment, server_id, delay_ms)
            time.sleep(duration_s)
