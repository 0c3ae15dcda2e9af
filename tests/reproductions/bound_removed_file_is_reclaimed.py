"""The contents of a removed file are deleted while a bind mount or an O_PATH descriptor still uses it.

Steps: set the retention to 1 s. Bind-mount one file, as a container runtime does, and hold another by O_PATH. Replace
both names by renames on the same mount. After 6 s, read through the remaining references.
Expected: they give the old bytes, as on a local file system. --control also keeps ordinary descriptors open.
"""
import os
import subprocess
import sys
import time
from pathlib import Path
from harness import capture_result, check_condition, run_reproduction


def run_steps(deployment):
    deployment.start_cluster(content_retention_ms=1000)
    mount = deployment.start_mount("a")
    for name in ("bind", "O_PATH"):
        (mount / name).write_bytes(b"first bytes")
    references = {"bind": deployment.root / "target",
                  "O_PATH": Path(f"/proc/self/fd/{os.open(mount / 'O_PATH', os.O_PATH)}")}
    references["bind"].touch()
    subprocess.run(["mount", "--bind", mount / "bind", references["bind"]], check=True)
    for name in references:
        if "--control" in sys.argv:
            os.open(mount / name, os.O_RDONLY)
        (mount / "new").touch()
        os.rename(mount / "new", mount / name)
    time.sleep(6)
    for name, reference in references.items():
        content = capture_result(reference.read_bytes)
        check_condition(content == b"first bytes", f"{name}: a read gives {content}")


run_reproduction(run_steps)
