"""A read that times out gives EAGAIN on a blocking descriptor, which Python takes for the end of the file.

Steps: write and fsync a file through one mount. On another, open it and read its start, stop all servers, and wait
for the grants to expire. Read the rest by iterating over its lines, with shutil.copyfileobj and with read().
Expected: each reader gets the whole file or an exception. With --control, the servers keep running.
"""
import io
import os
import shutil
import sys
import time

from harness import capture_result, check_condition, run_reproduction

LINE_COUNT = 100000
CONTENTS = b"".join(b"record %08d\n" % index for index in range(LINE_COUNT))


def copy_rest(source):
    destination = io.BytesIO()
    shutil.copyfileobj(source, destination)
    return destination.getvalue()


def run_scenario(deployment):
    deployment.start_cluster()
    writing_mount, reading_mount = deployment.start_mount("a"), deployment.start_mount("b", timeout_ms=3000)
    with open(writing_mount / "input", "wb") as file:
        file.write(CONTENTS)
        file.flush()
        os.fsync(file.fileno())
    readers = {"line iteration": b"".join, "shutil.copyfileobj": copy_rest, "read()": lambda file: file.read()}
    files = {name: open(reading_mount / "input", "rb") for name in readers}
    first_lines = {name: file.readline() for name, file in files.items()}
    if "--control" not in sys.argv:
        deployment.stop_servers()
    time.sleep(3)
    for name, read_rest in readers.items():
        result = capture_result(read_rest, files[name])
        if isinstance(result, str):
            print(f"ok: {name} raised {result}")
            continue
        contents = first_lines[name] + (result or b"")
        check_condition(contents == CONTENTS, f"{name} returned {len(contents)} of {len(CONTENTS)} bytes")
    print("read(2) of 128 KiB at that position:", capture_result(os.read, files["line iteration"].fileno(), 1 << 17))


run_reproduction(run_scenario)
