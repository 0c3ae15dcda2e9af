"""A session's later mutations evict a stored result long before 15 minutes.

Steps: 600 chmod calls time out at paused servers, each after a successful one. The program keeps their errors, over the
128 runs that a session retains. It then makes 140,000 further mutations on that shard, and resends the last error.
Expected: the resend succeeds. With --control, it keeps only that error.
"""
import signal
import sys

from harness import MissedRaceError, capture_result, check_condition, fieldlock, run_reproduction


def make_unknown_errors(deployment, client, inode):
    """Pauses the servers for one call at a time, because a session leaves a server that stays silent."""
    errors = []
    for _ in range(600):
        client.chmod(inode, 0o644)
        for process in deployment.server_processes.values():
            process.send_signal(signal.SIGSTOP)
        try:
            client.with_timeout(0.005).chmod(inode, 0o600)
        except fieldlock.UnknownOutcomeError as error:
            errors.append(error)
        except fieldlock.RetryError:
            pass
        for process in deployment.server_processes.values():
            process.send_signal(signal.SIGCONT)
    return errors


def evict_stored_result(deployment):
    deployment.start_cluster()
    client = deployment.open_client()
    inode = client.create("/file")
    errors = make_unknown_errors(deployment, client, inode)
    if len(errors) < 200:
        raise MissedRaceError(f"only {len(errors)} calls had an unknown outcome")
    if "--control" in sys.argv:
        del errors[:-1]
    for _ in range(140):
        client.chmod_many([inode] * 1000, 0o644)
    result = capture_result(client.resend, errors[-1])
    check_condition(result is None, f"the resend gave {result}")


run_reproduction(evict_stored_result)
