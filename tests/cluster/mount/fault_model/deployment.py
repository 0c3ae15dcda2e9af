"""Three servers and three mounts, and the faults that are injected into them.

FIELDLOCK_TEST_STORE_LOCATION, if it is set, is the cluster's --store. The default is a directory.
"""
import contextlib
import ctypes
import os
import signal
import subprocess
import time

from history import Fault

SERVER_COUNT = 3
MNT_DETACH = 2
STORE_LOCATION = os.environ.get("FIELDLOCK_TEST_STORE_LOCATION")


@contextlib.contextmanager
def pause_process(process_id):
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


class Deployment:
    def __init__(self, executable, directory, mount_count):
        self.executable = executable
        self.cluster_directory = directory / "cluster"
        self.store_location = STORE_LOCATION or directory / "store"
        self.mount_points = [directory / f"mount-{index}" for index in range(mount_count)]
        self.mount_processes = {}
        self.lease_s = 0

    def run_cluster_command(self, command, *arguments):
        subprocess.run([self.executable, "cluster", command, "--directory", self.cluster_directory,
                        *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    def start(self, base_port, lease_ms):
        self.lease_s = lease_ms / 1000
        self.run_cluster_command("start", "--servers", SERVER_COUNT, "--base-port", base_port, "--lease-ms", lease_ms,
                                 "--store", self.store_location)
        for index, path in enumerate(self.mount_points):
            path.mkdir()
            self.start_mount(index)

    def stop(self):
        """Returns the exit codes of the mounts."""
        exit_codes = [self.stop_mount(index, signal.SIGTERM) for index in list(self.mount_processes)]
        self.run_cluster_command("stop")
        return exit_codes

    def start_mount(self, index):
        process = self.mount_processes[index] = subprocess.Popen(
            [self.executable, "mount", "--config", self.cluster_directory / "client.toml", self.mount_points[index]])
        while not os.path.ismount(self.mount_points[index]):
            assert process.poll() is None, f"mount {index} did not start"
            time.sleep(0.02)

    def stop_mount(self, index, signal_number):
        process = self.mount_processes.pop(index)
        process.send_signal(signal_number)
        exit_code = process.wait()
        ctypes.CDLL(None).umount2(bytes(self.mount_points[index]), MNT_DETACH)
        return exit_code

    def read_server_pid(self, index):
        return int((self.cluster_directory / f"server-{index}/pid").read_text())

    def inject_fault(self, kind, generator):
        """Injects one fault, and repairs it after up to three leases."""
        target = generator.randrange(len(self.mount_points) if kind.endswith("mount") else SERVER_COUNT)
        duration_s = generator.uniform(0.1, 3) * self.lease_s
        start_time = time.monotonic()
        if kind.startswith("pause"):
            process_id = self.mount_processes[target].pid if kind == "pause_mount" else self.read_server_pid(target)
            with pause_process(process_id):
                time.sleep(duration_s)
        elif kind == "kill_mount":
            assert self.stop_mount(target, signal.SIGKILL) == -signal.SIGKILL, f"mount {target} had exited"
            time.sleep(duration_s)
            self.start_mount(target)
        else:
            for index in range(SERVER_COUNT) if kind == "kill_all_servers" else [target]:
                os.kill(self.read_server_pid(index), signal.SIGKILL)
            time.sleep(duration_s)
            self.run_cluster_command("start")
        return Fault(kind, target, start_time, time.monotonic())
