"""A resume of a subtree adds no contents to a file that has another hard link outside it, though nothing was renamed.

Steps: import the metadata of source/a/file and source/b/file, which are one inode. Add the contents of source/b alone.
Repeat that with a new copy and source/a.
Expected, as with 0.3.0: each resume exits with 0, and its file is readable.
With --control, the two files are no links of each other.
"""
import shutil
import sys

from harness import capture_result, check_condition, run_reproduction


def run_steps(deployment):
    deployment.start_cluster(1)
    mount_path = deployment.start_mount("mount")
    source = deployment.root / "source"
    for name in "ab":
        (source / name).mkdir(parents=True)
    (source / "a/file").write_bytes(b"content")
    if "--control" in sys.argv:
        shutil.copy(source / "a/file", source / "b/file")
    else:
        (source / "b/file").hardlink_to(source / "a/file")
    for name in "ab":
        deployment.run_cli("import", "-q", "--uid", 0, source, f"/copy-{name}")
        result = deployment.run_cli("import", "-q", "--uid", 0, "--resume", "--data-directory",
                                    deployment.data_directory, source / name, f"/copy-{name}/{name}", check=False)
        content = capture_result((mount_path / f"copy-{name}/{name}/file").read_bytes)
        check_condition(result.returncode == 0 and content == b"content",
                        f"the resume of {name} exited with {result.returncode} and {result.stdout!r}; "
                        f"a read gives {content!r}")


run_reproduction(run_steps)
