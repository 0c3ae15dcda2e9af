"""Without --timeout-ms, a write and a lock call fail in an outage, instead of waiting as on a hard NFS mount.

Steps: open three files on a mount with the default timeouts, and stop the server. Call write and fsync, call flock, and
call write in a process that is then killed. Start the server once a mkdir has reached its timeout of 30 s.
Expected: the killed process ends during the outage. The other two calls succeed after it.
"""
import fcntl
import os
import signal
import time

from harness import Deployment, capture_result, check_condition, run_reproduction, start_process


def write_line(descriptor: int) -> None:
    os.write(descriptor, b"line\n")
    os.fsync(descriptor)


def run_steps(deployment: Deployment) -> None:
    deployment.start_cluster(1)
    mount = deployment.start_mount("a", timeout_ms=None)
    with deployment.open_client() as client:
        client.create_many(["/written", "/locked", "/killed"])

    ready_reader, ready_writer = os.pipe()
    start_reader, start_writer = os.pipe()

    def call_in_outage(name: str) -> object:
        descriptor = os.open(mount / name, os.O_WRONLY)
        os.write(ready_writer, b"r")
        os.read(start_reader, 1)
        if name == "locked":
            return capture_result(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return capture_result(write_line, descriptor)

    waiters = [start_process(call_in_outage, name) for name in ("written", "locked")]
    if (killed_pid := os.fork()) == 0:
        call_in_outage("killed")
        os._exit(0)
    for _ in range(3):
        os.read(ready_reader, 1)
    deployment.stop_servers()
    os.write(start_writer, b"sss")
    time.sleep(2)
    error_name = capture_result(os.mkdir, mount / "directory")
    check_condition(error_name in ("EAGAIN", "ETIMEDOUT"), f"mkdir gave {error_name}")
    os.kill(killed_pid, signal.SIGKILL)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(killed_pid, 0)[1])
    check_condition(exit_code == -signal.SIGKILL, f"the killed writer exited with {exit_code}")

    deployment.start_servers()
    results = [wait() for wait in waiters]
    check_condition(results == [None, None], f"the write and the lock call gave {results}")
    text = (deployment.start_mount("b") / "written").read_text()
    check_condition(text == "line\n", f"another mount read {text!r}")


run_reproduction(run_steps)
