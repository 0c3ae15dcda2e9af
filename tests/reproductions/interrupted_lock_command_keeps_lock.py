"""The explicit lock of `fieldlock lock --hold-ms` outlives the command, so the next writer waits for a lease.

Steps: start the command, and send it SIGHUP, SIGINT or SIGTERM once it has printed its token. Show the file's locks.
Expected: the command dies of that signal, and the file has no explicit lock. A signal that is ignored ends nothing.
"""
import signal
import subprocess
import time

from harness import CLI, check_condition, run_reproduction, wait_until


def start_lock_command(path, ignored_signal=None):
    def set_dispositions():
        for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, signal.SIG_IGN if signal_number == ignored_signal else signal.SIG_DFL)

    process = subprocess.Popen([CLI, "lock", "--hold-ms", "600000", path], stdout=subprocess.PIPE,
                               preexec_fn=set_dispositions)
    if not process.stdout.readline().startswith(b"token"):
        raise RuntimeError("the command printed no token")
    return process


def interrupt_lock_command(deployment):
    def is_locked(path):
        return '"explicit_lock"' in deployment.run_cli("locks", "--json", path).stdout

    def is_released_by(signal_number, path):
        deployment.run_cli("create", path)
        process = start_lock_command(path)
        check_condition(is_locked(path), f"{path} is locked before the signal")
        process.send_signal(signal_number)
        check_condition(process.wait() == -signal_number, f"the command exited with {process.returncode}")
        return wait_until(lambda: not is_locked(path), 5)

    deployment.start_cluster(server_count=1)
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        # A client gives up its release after 1 s, so a stalled host can spoil an attempt. The bug spoils all.
        paths = [f"/{signal_number.name}-{index}" for index in range(5)]
        check_condition(any(is_released_by(signal_number, path) for path in paths),
                        f"the lock ends after {signal_number.name}")

    path = "/"
    process = start_lock_command(path, ignored_signal=signal.SIGHUP)
    for signal_number in (signal.SIGHUP, signal.SIGSTOP, signal.SIGCONT):
        process.send_signal(signal_number)
        time.sleep(0.1)
    check_condition(is_locked(path) and process.poll() is None, "an ignored SIGHUP and a pause end nothing")


run_reproduction(interrupt_lock_command)
