import subprocess
import sys

import pytest

PROGRAM = """
import fieldlock, threading, time

class SlowPath:
    def __fspath__(self):
        time.sleep(0.001)
        return "/"

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.1)

def repeat_statement():
    while True:
        {statement}
        has_started.set()

client = fieldlock.Client(uid=0, gid=0)
has_started = threading.Event()
for _ in range(4):
    threading.Thread(target=repeat_statement, daemon=True).start()
assert has_started.wait(60)
fieldlock.finalizer = SlowFinalizer()
"""


@pytest.mark.parametrize("statement", [
    "client.get_totals('/')",
    "client.stat(SlowPath())",
    "client.stat_many(SlowPath() for _ in range(10))",
    "fieldlock.Client(uid=0, gid=0).stat('/')",
])
def test_exit_while_daemon_threads_call(statement):
    result = subprocess.run([sys.executable, "-Bc", PROGRAM.format(statement=statement)], capture_output=True,
                            timeout=120)
    assert (result.returncode, result.stderr) == (0, b"")
