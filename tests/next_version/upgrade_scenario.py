"""Usage: upgrade_scenario.py OLD_BIN NEW_BIN. An old and a new client make calls throughout, and none may fail.

Where FUSE is available, so does a job on a mount, which is replaced by each build in turn.
"""

import fcntl
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from next_version import read_protocol_version

OLD_BIN, NEW_BIN = (Path(argument).resolve() for argument in sys.argv[1:3])
OLD_VERSION = read_protocol_version(Path(__file__).parents[2])
SERVER_COUNT = 3
BASE_PORT = 10700
SESSION_COUNT = 6


def run_command(bin_directory, *arguments, should_succeed=True):
    result = subprocess.run([bin_directory / "fieldlock", *map(str, arguments)], capture_output=True, text=True)
    assert (result.returncode == 0) == should_succeed, (arguments, result.stdout, result.stderr)
    return result.stdout + result.stderr


def wait_until(condition, description):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, f"timed out: {description}"
        time.sleep(0.05)


class Load:
    """Each session of one client publishes files, and checks them through the next session."""

    def __init__(self, bin_directory, directory):
        self.directory, self.file_count, self.error, self.is_stopped = directory, 0, None, False
        run_command(bin_directory, "mkdir", directory, "--fragments", 4, "--servers", SERVER_COUNT)
        self.process = subprocess.Popen(
            [bin_directory / "fieldlock", "batch"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.thread = threading.Thread(target=self.run_calls, daemon=True)
        self.thread.start()

    def send_requests(self, make_request):
        for session in range(SESSION_COUNT):
            request = make_request(f"{self.directory}/{self.file_count + session}")
            session += request["op"] == "stat"
            request |= {"session": session % SESSION_COUNT, "timeout_ms": 120_000}
            print(json.dumps(request), file=self.process.stdin, flush=True)
        replies = [json.loads(self.process.stdout.readline()) for _ in range(SESSION_COUNT)]
        assert all(reply["status"] == "ok" for reply in replies), replies
        return replies

    def run_calls(self):
        try:
            while not self.is_stopped:
                self.send_requests(lambda path: {"op": "create", "path": path + "-temporary"})
                self.send_requests(lambda path: {"op": "rename", "path": path + "-temporary", "new_path": path})
                self.send_requests(lambda path: {"op": "chmod", "path": path, "mode": 0o604})
                replies = self.send_requests(lambda path: {"op": "stat", "path": path})
                assert all(reply["mode"] == 0o604 for reply in replies), replies
                self.file_count += SESSION_COUNT
        except (AssertionError, OSError, ValueError) as error:
            self.error = error

    def wait_for_progress(self):
        expected_count = self.file_count + 5 * SESSION_COUNT
        wait_until(lambda: self.error or self.file_count >= expected_count, f"calls in {self.directory}")
        assert self.error is None, self.error

    def replace_mount(self, bin_directory):
        pass

    def end_process(self):
        self.process.kill()

    def stop_and_recount(self):
        self.is_stopped = True
        self.thread.join()
        self.process.communicate()
        assert self.error is None, self.error
        status = json.loads(run_command(NEW_BIN, "stat", self.directory, "--json"))
        assert status["file_count"] == self.file_count, status


class MountLoad(Load):
    """A job that publishes files, and logs them in a file that it keeps open and locked."""

    def __init__(self, mount_point):
        self.directory, self.file_count, self.error, self.is_stopped = mount_point, 0, None, False
        mount_point.mkdir()
        run_command(OLD_BIN, "mkdir", "/mounted")
        self.run_mount(OLD_BIN, "--subdirectory", "/mounted")
        self.log = open(mount_point / "log", "ab", buffering=0)
        fcntl.flock(self.log, fcntl.LOCK_EX)
        self.thread = threading.Thread(target=self.run_calls, daemon=True)
        self.thread.start()

    def run_mount(self, bin_directory, *arguments):
        run_command(bin_directory, "mount", "--background", "--timeout-ms", 120_000, *arguments, self.directory)

    def replace_mount(self, bin_directory):
        self.run_mount(bin_directory, "--replace", "--max-pause-ms", 25_000)
        self.wait_for_progress()

    def run_calls(self):
        try:
            while not self.is_stopped:
                path, contents = self.directory / str(self.file_count), os.urandom(5000)
                path.with_suffix(".part").write_bytes(contents)
                path.with_suffix(".part").rename(path)
                assert path.read_bytes() == contents, path
                self.log.write(b"%d\n" % self.file_count)
                self.file_count += 1
        except (AssertionError, OSError) as error:
            self.error = error

    def stop_and_recount(self):
        self.is_stopped = True
        self.thread.join()
        assert self.error is None, self.error
        # Both fail if the lock was lost.
        fcntl.flock(self.log, fcntl.LOCK_UN)
        self.log.close()
        assert run_command(NEW_BIN, "cat", "/mounted/log").split() == [str(index) for index in range(self.file_count)]
        self.end_process()

    def end_process(self):
        self.is_stopped = True
        subprocess.run(["fusermount3", "-u", "-z", self.directory], check=True)


class Cluster:
    def __init__(self, directory):
        self.directory, self.loads = directory, []
        os.environ["FIELDLOCK_CONFIG"] = str(directory / "client.toml")
        hosts = ",".join(["127.0.0.1"] * SERVER_COUNT)
        self.run_command(OLD_BIN, "init", "--hosts", hosts, "--base-port", BASE_PORT, "--store", directory / "store")
        for path in directory.glob("server-*/server.toml"):
            path.write_text(path.read_text().replace("realtime_threads = true", "realtime_threads = false"))

    def run_command(self, bin_directory, name, *arguments, **options):
        output = run_command(bin_directory, "cluster", name, "--directory", self.directory, *arguments, **options)
        for load in self.loads:
            load.wait_for_progress()
        return output

    def read_status(self):
        return json.loads(self.run_command(OLD_BIN, "status", "--json"))

    def upgrade_servers(self, bin_directory, *servers):
        wait_until(lambda: all(server["state"] == "up" for server in self.read_status()["servers"]), "all servers")
        self.run_command(NEW_BIN, "upgrade", "--executable", bin_directory / "fieldlockd", *servers)

    def replace_mounts(self, bin_directory):
        for load in self.loads:
            load.replace_mount(bin_directory)

    def kill_server(self, server):
        os.kill(int((self.directory / f"server-{server}/pid").read_text()), signal.SIGKILL)
        wait_until(lambda: self.read_status()["servers"][server]["state"] == "down", f"the exit of server {server}")


def create_labelled_file(name):
    request = json.dumps({"op": "create", "path": f"/labels/{name}"})
    return json.loads(subprocess.check_output([NEW_BIN / "fieldlock", "batch"], input=request, text=True))["status"]


def check_upgrade(cluster):
    cluster.run_command(OLD_BIN, "start")
    run_command(OLD_BIN, "mkdir", "/labels")
    cluster.loads = [Load(OLD_BIN, "/old"), Load(NEW_BIN, "/new")]
    if os.geteuid() == 0 and os.access("/dev/fuse", os.W_OK):
        cluster.loads.append(MountLoad(cluster.directory / "mount"))

    cluster.upgrade_servers(NEW_BIN, 0, 1)
    assert "upgrade all servers first" in cluster.run_command(NEW_BIN, "finalize", should_succeed=False)
    cluster.kill_server(0)
    cluster.run_command(NEW_BIN, "start")
    cluster.replace_mounts(NEW_BIN)
    cluster.upgrade_servers(NEW_BIN, 2)
    assert "cluster finalize" in cluster.run_command(NEW_BIN, "status")
    assert create_labelled_file("needs-label") == "ok", "the new field is in use before the finalization"
    run_command(OLD_BIN, "unlink", "/labels/needs-label")

    cluster.upgrade_servers(OLD_BIN)
    cluster.replace_mounts(OLD_BIN)
    assert {server["protocol_version"] for server in cluster.read_status()["servers"]} == {OLD_VERSION}
    cluster.upgrade_servers(NEW_BIN)
    cluster.kill_server(1)
    assert "server 1 does not answer" in cluster.run_command(NEW_BIN, "finalize", should_succeed=False)
    assert cluster.read_status()["active_version"] == OLD_VERSION
    cluster.run_command(NEW_BIN, "start")
    for _ in range(2):
        assert f"version {OLD_VERSION + 1}" in cluster.run_command(NEW_BIN, "finalize")
    assert create_labelled_file("needs-label") == "ENODATA"
    assert create_labelled_file("first") == "ok"

    cluster.kill_server(2)
    assert "the cluster is finalized" in cluster.run_command(OLD_BIN, "start", should_succeed=False)
    cluster.run_command(NEW_BIN, "start")
    cluster.upgrade_servers(NEW_BIN)
    assert create_labelled_file("needs-label") == "ok", "the new row is lost"
    cluster.replace_mounts(NEW_BIN)
    cluster.replace_mounts(NEW_BIN)

    while cluster.loads:
        load = cluster.loads.pop()
        load.stop_and_recount()
        print(f"{load.directory}: {load.file_count} files without a failed call")
    cluster.run_command(NEW_BIN, "finalize", "--min-client-version", OLD_VERSION + 1)
    assert "upgrade the other end" in run_command(OLD_BIN, "stat", "/", should_succeed=False)
    run_command(NEW_BIN, "stat", "/")


def main():
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            check_upgrade(cluster)
        except BaseException:
            for path in sorted(cluster.directory.glob("server-*/server.log")):
                print(f"--- {path}\n{path.read_text()[-3000:]}")
            raise
        finally:
            while cluster.loads:
                cluster.loads.pop().end_process()
            cluster.run_command(NEW_BIN, "stop")


if __name__ == "__main__":
    main()
