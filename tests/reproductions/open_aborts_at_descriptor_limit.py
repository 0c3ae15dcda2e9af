"""Opening a client aborts the whole process when one file descriptor is free.

Steps: a Python process uses all its descriptors but one, and calls fieldlock.Client(). With --control, 16 are free.
Expected: the call raises an exception or succeeds, and the process continues.
"""
import os
import subprocess
import sys

from harness import PREFIX, check_condition, run_reproduction

PROGRAM = """
import os, resource, sys, fieldlock
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
descriptors = []
try:
    while True:
        descriptors.append(os.open("/dev/null", os.O_RDONLY))
except OSError:
    for _ in range(int(sys.argv[1])):
        os.close(descriptors.pop())
try:
    fieldlock.Client()
except Exception as error:
    print(repr(error))
"""


def open_client(deployment):
    deployment.initialize_cluster()
    result = subprocess.run([sys.executable, "-c", PROGRAM, "16" if "--control" in sys.argv else "1"],
                            env={**os.environ, "PYTHONPATH": str(PREFIX / "lib/python3/dist-packages")})
    check_condition(result.returncode == 0, f"the process exited with {result.returncode}")


run_reproduction(open_client)
