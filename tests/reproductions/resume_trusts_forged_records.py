"""`import --resume` must not copy private contents into inodes that another user has put in their place.

Steps: root imports the metadata of a tree whose root has mode 777, with a private directory and a private file. A user
renames both, and makes its own copies with the same names and source tags, by an import of the same source.
Root adds the contents with --resume.
Expected: the resume fails, and the user's inodes get neither names nor contents. It adds no name to the complete root
once they are removed, and completes the tree once root's copies have their names again.
--control omits the user's steps.
"""
import os
import sys

from harness import capture_result, check_condition, run_reproduction


def run_steps(deployment):
    deployment.start_cluster()
    tree = deployment.start_mount("a") / "tree"
    source = deployment.root / "source"
    (source / "private").mkdir(mode=0o700, parents=True)
    for name in ("secret", "private/secret"):
        (source / name).write_bytes(b"secret")
        (source / name).chmod(0o600)
    source.chmod(0o777)
    deployment.run_cli("import", "-q", source, "/tree")
    is_control = "--control" in sys.argv
    if not is_control:
        user = ("--uid", 1000, "--gid", 1000)
        deployment.run_cli("import", "-q", *user, source, "/tree/forged", check=False)
        deployment.run_cli("unlink", *user, "/tree/forged/private/secret")
        for name in ("secret", "private"):
            deployment.run_cli("rename", *user, f"/tree/{name}", f"/tree/{name}.moved")
            deployment.run_cli("rename", *user, f"/tree/forged/{name}", f"/tree/{name}")
    arguments = ["import", "-q", "--resume", "--data-directory", deployment.data_directory, source, "/tree"]
    result = deployment.run_cli(*arguments, check=False)
    actual = (result.returncode, os.listdir(tree / "private"), capture_result((tree / "secret").read_bytes))
    check_condition(actual == ((0, ["secret"], b"secret") if is_control else (1, [], "EIO")),
                    f"the resume's exit code, the directory's names and the file's bytes are {actual}")
    if is_control:
        return
    (tree / "private").rmdir()
    (tree / "secret").unlink()
    result = deployment.run_cli(*arguments, check=False)
    check_condition(result.returncode == 1 and not {"private", "secret"} & set(os.listdir(tree)),
                    f"the resume exits with {result.returncode}, and the complete directory has {os.listdir(tree)}")
    for name in ("secret", "private"):
        (tree / f"{name}.moved").rename(tree / name)
    deployment.run_cli("rmdir", "/tree/forged")
    result = deployment.run_cli(*arguments, check=False)
    actual = (result.returncode, [(tree / name).stat().st_uid for name in ("secret", "private")],
              [capture_result((tree / name).read_bytes) for name in ("secret", "private/secret")])
    check_condition(actual == (0, [0, 0], [b"secret", b"secret"]),
                    f"after the renames are undone, the resume's exit code, the owners and the bytes are {actual}")


run_reproduction(run_steps)
