"""A removed file that O_PATH holds is deleted, because its mount's reports wait for shards without a leader.

Steps: start 5 servers with 10 shards and a retention of 1 s. Mount A looks up 250,000 files, and holds one by O_PATH.
12 other mounts run. Kill two servers, which leaves some shards without a quorum. Remove the held file, and wait 60 s.
Expected: its content file stays. --control omits the lookups.
"""
import os
import signal
import sys

from harness import MissedRaceError, check_condition, count_successes, run_reproduction, start_process, wait_until

DIRECTORY_COUNT, FILE_COUNT = 250, 1000


def run_steps(deployment):
    run_cli = deployment.run_cli
    deployment.run_cli = lambda *arguments: run_cli(*arguments, "--shards", 10, "--failure-tolerance", 1)
    deployment.initialize_cluster(5, content_retention_ms=1000)
    deployment.run_cli = run_cli
    deployment.start_servers()
    deployment.wait_for_cluster()
    mount_a = deployment.start_mount("a")
    for index in range(12):
        deployment.start_mount(f"other-{index}")
    client = deployment.open_client()
    for directory_index in range(DIRECTORY_COUNT):
        directory = client.mkdir(f"/{directory_index}")
        results = client.create_many([(directory, str(index)) for index in range(FILE_COUNT)])
        assert count_successes(results) == FILE_COUNT

    def look_up_files(first_index):
        for directory_index in range(first_index, DIRECTORY_COUNT, 8):
            for index in range(FILE_COUNT):
                os.stat(f"{mount_a}/{directory_index}/{index}")

    for wait in [] if "--control" in sys.argv else [start_process(look_up_files, index) for index in range(8)]:
        wait()
    (mount_a / "held").write_bytes(b"held bytes" * 10000)
    os.open(mount_a / "held", os.O_PATH)
    deployment.stop_servers(3, 4, signal_number=signal.SIGKILL)
    if deployment.run_cli("unlink", "/held", check=False).returncode != 0:
        raise MissedRaceError("the root's shard has no quorum")
    assert not deployment.is_serving()
    is_deleted = wait_until(lambda: deployment.count_content_files(b"held bytes") == 0, 60)
    check_condition(not is_deleted, f"the contents of the held file were {'deleted' if is_deleted else 'kept'}")


run_reproduction(run_steps)
