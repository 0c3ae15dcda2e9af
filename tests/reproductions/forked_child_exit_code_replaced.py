"""A forked child that leaves an inherited lock block by sys.exit(0) exits with 1 and a traceback.

Steps: fork inside `with client.flock(path)` and inside `with client.lock(path)`. The child makes no call, and calls
sys.exit(0). With --control, the fork is inside `with client` only.
Expected: the child exits with 0, as destroying an inherited handle is safe.
"""
import os
import subprocess
import sys

from harness import PREFIX, check_condition, run_reproduction

PROGRAM = """
import os, sys, fieldlock
client = fieldlock.Client()
with client if sys.argv[1] == "client" else getattr(client, sys.argv[1])("/file"):
    if os.fork() == 0:
        sys.exit(0)
    print(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def fork_in_blocks(deployment):
    deployment.start_cluster()
    deployment.run_cli("create", "/file")
    for block in ["client"] if "--control" in sys.argv else ["flock", "lock"]:
        result = subprocess.run([sys.executable, "-c", PROGRAM, block], capture_output=True, text=True, check=True,
                                env={**os.environ, "PYTHONPATH": str(PREFIX / "lib/python3/dist-packages")})
        check_condition(result.stdout == "0\n",
                        f"{block}: the child exited with {result.stdout.strip()} {result.stderr.splitlines()[-1:]}")


run_reproduction(fork_in_blocks)
