"""Four independent deviations of `batch` and the commands from their manual.

Steps: (1) run `ls --json` and `du --json` on an absent path. (2) Send `batch` a 128-bit integer as `id`. (3) List a
directory that has a device through `batch`. (4) Run `ls` on a name with U+061C, a bidirectional control. With
--control, the steps use `stat --json`, a 64-bit id, `stat` of the device, and U+202E.
Expected: (1) a JSON object with the status ENOENT, (2) the same id, (3) an entry with `device_number`, (4) an escaped
name.
"""
import json
import os
import stat
import subprocess
import sys

from harness import CLI, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv


def run_batch(**request):
    return json.loads(subprocess.run([CLI, "batch"], input=json.dumps(request), capture_output=True, text=True).stdout)


def check_outputs(deployment):
    deployment.start_cluster()
    client = deployment.open_client()
    for command in ["stat"] if IS_CONTROL else ["ls", "du"]:
        output = subprocess.run([CLI, command, "--json", "/absent"], capture_output=True, text=True).stdout
        check_condition('"ENOENT"' in output, f"{command} --json /absent printed {output!r}")
    request_id = 2**63 + 1 if IS_CONTROL else 2**127 + 1
    reply_id = run_batch(id=request_id, op="stat", path="/")["id"]
    check_condition(reply_id == request_id, f"the reply to id {request_id} has id {reply_id}")
    client.mknod("/device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    entry = run_batch(op="stat", path="/device") if IS_CONTROL else run_batch(
        op="list", path="/", groups=["link", "ownership", "xattr", "size"])["entries"][0]
    check_condition("device_number" in entry, f"the device has device_number {entry.get('device_number')}")
    character = "\u202e" if IS_CONTROL else "\u061c"
    client.create(f"/a{character}b".encode())
    output = subprocess.run([CLI, "ls", "/"], capture_output=True).stdout
    check_condition(character.encode() not in output, f"ls printed {output!r}")


run_reproduction(check_outputs)
