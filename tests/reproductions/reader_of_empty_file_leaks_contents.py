"""A read-only open of an empty file creates a content file that no removal record names, so it stays for good.

Steps: set the retention to 1 s. A library client creates a file. One process opens it with O_TRUNC, as a shell's `>`
does, and another opens it for reading. The first closes it without a write. The file is opened again, removed, written
with 1 MiB as a temporary file, and closed.
Expected: within 15 retentions no content file remains, and scrub finds no problem. --control omits the reader.
"""
import os
import sys
import time

from harness import check_condition, run_reproduction, wait_until


def run_steps(deployment):
    deployment.start_cluster(content_retention_ms=1000)
    path = deployment.start_mount("a") / "file"
    deployment.run_cli("create", "/file")
    with open(path, "wb"):
        if "--control" not in sys.argv:
            path.read_bytes()
    time.sleep(1)  # The release of the write lock follows the close.
    with open(path, "r+b", buffering=0) as file:
        path.unlink()
        os.fstat(file.fileno())
        file.write(b"x" * (1 << 20))

    def list_content_files():
        return list(deployment.data_directory.glob("[0-9]*/*"))

    wait_until(lambda: not list_content_files(), 15)
    sizes = [content_path.stat().st_size for content_path in list_content_files()]
    check_condition(not sizes, f"sizes of the remaining content files: {sizes}")
    result = deployment.run_cli("scrub", "--data-directory", deployment.data_directory, check=False)
    print(result.stdout)
    check_condition(result.returncode == 0, f"scrub exits with {result.returncode}")


run_reproduction(run_steps)
