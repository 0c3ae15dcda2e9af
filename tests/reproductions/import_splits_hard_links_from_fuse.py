"""CLI-9: `import` exits with 0 and copies each hard link as a file of its own, if the source is a FUSE file system.

Steps: mirror a directory with one file of three names through the path API of libfuse, as bindfs does. The names have
one st_ino and an st_nlink of 3 there. Import the mirror.
Expected: the copy has one inode with three names. With --control, the directory itself is imported.
"""
import os
import subprocess
import sys

from harness import check_condition, is_mounted, run_reproduction, wait_until

NAMES = ("a", "b", "c")


def run_scenario(deployment):
    executable_path = deployment.compile_program("fuse3")
    deployment.start_cluster()
    source, mirror = deployment.root / "source", deployment.root / "mirror"
    source.mkdir()
    mirror.mkdir()
    (source / "a").write_bytes(b"x" * 1000)
    for name in NAMES[1:]:
        os.link(source / "a", source / name)
    subprocess.Popen([executable_path, source, mirror])
    assert wait_until(lambda: is_mounted(mirror), 30)
    assert len({(mirror / name).stat().st_ino for name in NAMES}) == 1
    deployment.run_cli("import", "-q", source if "--control" in sys.argv else mirror, "/copy")
    client = deployment.open_client()
    link_counts = [client.stat(f"/copy/{name}").st_nlink for name in NAMES]
    check_condition(link_counts == [3] * 3, f"the link counts of the copy are {link_counts}, and it has "
                                            f"{client.stat('/copy').st_size} bytes")


run_reproduction(run_scenario)
