"""CLI-11: `import --resume` gives the source's bytes and owner to a user's new empty file of the same name.

Steps: import a tree with its contents. Through the library, uid 2000 replaces one file with a new empty one (create and
rename). Run `import --resume`, as after an interruption elsewhere in the tree.
Expected: the file is reported and kept, as one that was "since written or resized".
With --control, root empties the file with `truncate` instead.
"""
import os
import sys

from harness import check_condition, run_reproduction


def resume_import(deployment):
    source_path = deployment.root / "source"
    source_path.mkdir()
    source_path.chmod(0o777)
    (source_path / "queue").write_bytes(b"job 1\njob 2\n")
    os.chown(source_path / "queue", 1000, 1000)
    os.utime(source_path / "queue", (1e9, 1e9))
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    arguments = ["-q", "--data-directory", deployment.data_directory, source_path, "/i"]
    deployment.run_cli("import", *arguments)
    if "--control" in sys.argv:
        deployment.open_client().truncate("/i/queue", 0)
    else:
        client = deployment.open_client(uid=2000, gid=2000)
        client.create("/i/queue.tmp", 0o644)
        client.rename("/i/queue.tmp", "/i/queue")
    path = mount_path / "i/queue"
    expected = (path.read_bytes(), path.stat().st_uid)
    result = deployment.run_cli("import", "--resume", *arguments, check=False)
    actual = (path.read_bytes(), path.stat().st_uid)
    check_condition(actual == expected, f"the resume exited with {result.returncode}; the file's bytes and owner "
                                        f"were {expected}, and are {actual}")


run_reproduction(resume_import)
