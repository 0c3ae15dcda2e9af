"""A shard without a leader blocks the resend of a mutation that involves only other shards.

Steps: start 2 servers, so each shard has one copy. Pause both, and create a file by an uncached path in a directory of
server 0, which ends with an unknown outcome. Kill server 1, resume server 0, and resend.
Expected: the resend succeeds, as a new create in that directory does. With --control, the first create names its
directory by handle.
"""
import signal
import sys

from harness import MissedRaceError, capture_result, check_condition, fieldlock, run_reproduction

SHARD_SHIFT = 52


def resend_beside_leaderless_shard(deployment):
    deployment.start_cluster(2)
    with deployment.open_client() as admin:
        directories = {f"/d{index}": admin.mkdir(f"/d{index}") for index in range(64)}
    path = next(path for path, inode in directories.items() if inode >> SHARD_SHIFT == 0)
    client = deployment.open_client(timeout=5)
    client.chmod(directories[path], 0o755)
    for process in deployment.server_processes.values():
        process.send_signal(signal.SIGSTOP)
    try:
        client.with_timeout(0.2).create((directories[path], "file") if "--control" in sys.argv else f"{path}/file")
    except fieldlock.UnknownOutcomeError as error:
        unknown_error = error
    except fieldlock.RetryError:
        raise MissedRaceError("the create was not sent")
    deployment.stop_servers(1, signal_number=signal.SIGKILL)
    deployment.server_processes[0].send_signal(signal.SIGCONT)
    client.with_timeout(60).create(f"{path}/other")
    result = capture_result(client.resend, unknown_error)
    check_condition(isinstance(result, int), f"the resend gave {result}")


run_reproduction(resend_beside_leaderless_shard)
