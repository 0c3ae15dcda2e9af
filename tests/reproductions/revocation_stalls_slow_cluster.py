"""Revoking an unused certificate stalls other clients for many seconds, if all disks are slow.

Steps: every sync takes 700 ms on servers 0 and 1, and 1 s on server 2. One client keeps calling chmod on 64 files, and
another keeps listing a directory. Revoke a certificate that nobody uses.
Expected: chmod stays below 7 s and a listing below 4 s.
With --control, nothing is revoked.
"""
import sys
import threading
import time

from harness import check_condition, create_probe_files, measure_duration_s, run_reproduction
from slow_syncs import set_sync_delay, start_cluster


def repeat_call(durations_s, *call):
    while True:
        durations_s.append(measure_duration_s(*call))
        time.sleep(0.02)


def revoke_certificate(deployment):
    start_cluster(deployment)
    writer, reader = deployment.open_client(), deployment.open_client()
    inodes = create_probe_files(writer)
    writer.mkdir("/empty")
    directory_option = ("--directory", deployment.cluster_directory)
    serial = deployment.run_cli("certificate", "issue", *directory_option, "--role", "compute-node", "--name", "node",
                                "--output", deployment.root / "node.toml").stdout.split()[2]
    write_durations_s, read_durations_s = [], []
    calls = (write_durations_s, writer.chmod_many, inodes, 0o644), (read_durations_s, reader.listdir, "/empty")
    for arguments in calls:
        threading.Thread(target=repeat_call, args=arguments, daemon=True).start()
    time.sleep(1)
    for server_id, delay_ms in enumerate((700, 700, 1000)):
        set_sync_delay(deployment, server_id, delay_ms)
    time.sleep(12)
    write_durations_s.clear()
    read_durations_s.clear()
    if "--control" not in sys.argv:
        deployment.run_cli("certificate", "revoke", *directory_option, serial)
    time.sleep(15)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    check_condition(max(write_durations_s) < 7, f"chmod took up to {max(write_durations_s):.1f} s")
    check_condition(max(read_durations_s) < 4, f"a listing took up to {max(read_durations_s):.1f} s")


run_reproduction(revoke_certificate)
