"""A connected client that is idle during a change of membership never learns the new servers.

Steps: on 3 servers, a Python client, a `fieldlock batch` session and a mount each make one call, and then none for 35
s. Add 3 servers, remove the 3 original ones, and stop those. Call through each client again. With --control, each
client makes one call between the addition and the removal.
Expected: every call succeeds, as the cluster served throughout and the clients stayed connected to it.
"""
import json
import os
import re
import subprocess
import sys
import time

from harness import CLI, capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def add_servers(deployment, server_ids):
    deployment.run_cli("cluster", "add-server", "--directory", deployment.cluster_directory, "--hosts",
                       ",".join(["127.0.0.1"] * len(server_ids)))
    for server_id in server_ids:
        directory = deployment.cluster_directory / f"server-{server_id}"
        path = directory / "server.toml"
        path.write_text("realtime_threads = false\n" + re.sub(r"(?m)^realtime_threads .*\n", "", path.read_text()))
        deployment.server_directories.append(directory)
    deployment.start_servers(*server_ids)
    deployment.run_cli("cluster", "wait", "--directory", deployment.cluster_directory)


def replace_all_servers(deployment):
    deployment.start_cluster()
    client = deployment.open_client(timeout=8)
    batch = subprocess.Popen([CLI, "batch"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    mount = deployment.start_mount("a", timeout_ms=8000)

    def call_python(name):
        try:
            client.mkdir(f"/python-{name}")
            return "ok"
        except OSError as error:
            return repr(error)

    def call_batch(name):
        print(json.dumps({"op": "mkdir", "path": f"/batch-{name}", "timeout_ms": 8000}), file=batch.stdin, flush=True)
        reply = json.loads(batch.stdout.readline())
        return "ok" if reply["status"] == "ok" else reply

    def call_mount(name):
        return capture_result(os.mkdir, mount / f"mount-{name}") or "ok"

    calls = [call_python, call_batch, call_mount]
    assert all(call("before") == "ok" for call in calls)
    time.sleep(35)
    add_servers(deployment, [3, 4, 5])
    if IS_CONTROL:
        assert all(call("between") == "ok" for call in calls)
    deployment.run_cli("cluster", "remove-server", "--directory", deployment.cluster_directory, 0, 1, 2)
    deployment.stop_servers(0, 1, 2)
    deployment.run_cli("mkdir", "/new-process")
    for call in calls:
        result = call("after")
        check_condition(result == "ok", f"{call.__name__} after the change: {result}")


run_reproduction(replace_all_servers)
