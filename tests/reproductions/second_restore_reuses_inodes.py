"""Two restores of one backup issue the same new inode numbers, so a new file reads another file's contents.

Steps: back up. Restore into a second cluster, and write a private file through a mount. Lose that cluster too,
and restore the same backup into a third. Import a public file.
Expected: no new inode meets contents that were created since the backup: the public file has its source's bytes.
With --control, the second cluster writes no file.
"""
import shutil
import sys

from harness import check_condition, run_as_user, run_reproduction

IS_CONTROL = "--control" in sys.argv
PUBLIC_BYTES = b"public bytes." * 10000


def replace_cluster(deployment):
    deployment.stop_servers()
    shutil.rmtree(deployment.cluster_directory)
    deployment.start_cluster(1, content_retention_ms=2000)
    deployment.run_cli("restore", "-q", deployment.root / "tree.backup")


def restore_twice(deployment):
    deployment.start_cluster(1, content_retention_ms=2000)
    (deployment.start_mount("a") / "old").write_bytes(b"old")
    deployment.stop_mount("a")
    deployment.run_cli("backup", "-q", deployment.root / "tree.backup")

    replace_cluster(deployment)
    mount_path = deployment.start_mount("a")
    (mount_path / "project").mkdir(mode=0o700)
    if not IS_CONTROL:
        (mount_path / "project/private").write_bytes(b"private bytes" * 10000)
    deployment.stop_mount("a")

    replace_cluster(deployment)
    source = deployment.root / "source"
    source.mkdir()
    (source / "public").write_bytes(PUBLIC_BYTES)
    deployment.run_cli("import", "-q", "--uid", 0, source, "/project")
    content = run_as_user(2000, (deployment.start_mount("a") / "project/public").read_bytes)
    check_condition(content == PUBLIC_BYTES, f"uid 2000 reads {content[:40]!r} from the public file")


run_reproduction(restore_twice)
