"""A size or time that the library sets is not ordered after the synced writes of a killed mount.

Steps: on mount A, write and sync 1,000 bytes of three new files. Kill A. With the library, truncate the first to 500
bytes, extend the second to 2,000, and set the mtime of the third. Read and stat them on mount B.
Expected: the written bytes below the new size are there, and the mtime is the one that was set.
--control does not kill A.
"""
import os
import signal
import sys

from harness import check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
CONTENT = b"x" * 1000
MTIME_S = 1_000_000_000


def run_steps(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    client = deployment.open_client()
    for name in ("shrunk", "extended", "timed", "untouched"):
        os.write(os.open(mount_a / name, os.O_WRONLY | os.O_CREAT | os.O_SYNC), CONTENT)
    if not IS_CONTROL:
        deployment.stop_mount("a", signal.SIGKILL)
    client.truncate("/shrunk", 500)
    client.truncate("/extended", 2000)
    client.utime("/timed", (MTIME_S, MTIME_S))
    assert client.stat("/timed").st_mtime == MTIME_S
    assert (mount_b / "untouched").read_bytes() == CONTENT
    for name, expected in (("shrunk", CONTENT[:500]), ("extended", CONTENT + bytes(1000))):
        content = (mount_b / name).read_bytes()
        check_condition(content == expected,
                        f"{name}: {len(content)} bytes, of which {content.count(b'x')} are written ones")
    mtimes = os.stat(mount_b / "timed").st_mtime, client.stat("/timed").st_mtime
    check_condition(mtimes == (MTIME_S, MTIME_S),
                    f"the mtime was set to {MTIME_S}; mount B and the library see {mtimes}")


run_reproduction(run_steps)
