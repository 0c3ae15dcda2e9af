"""A failed writeback discards the stores into LMDB's lock file, and with them synced commits.

Steps: the data directory is on ext4. A process opens LMDB on a mount, in a directory or with MDB_NOSUBDIR. While the
content file of the lock file is immutable, it commits keys 1 to 3, and another process syncs the lock file. Afterwards
`cat` reads that file, as a backup would. The first process commits key 4, and opens the database again.
Expected: all four commits succeed, and their keys exist. --control leaves the content file writable.
"""
import subprocess
import sys

from harness import check_condition, get_inode, run_reproduction
from lmdb_environment import MDB_NOSUBDIR, Environment

IS_CONTROL = "--control" in sys.argv
KEYS = [1, 2, 3, 4]


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def check_commits(deployment, path, flags, lock_path):
    """Only other processes open lock_path, because a close would end the POSIX locks of this one."""
    environment = Environment(path, flags)
    content_paths = list(deployment.data_directory.glob(f"*/{get_inode(lock_path.stat())}*"))
    if not IS_CONTROL:
        run_command("chattr", "+i", *content_paths)
    committed_keys = [key for key in KEYS[:-1] if environment.put_key(key)]
    is_synced = subprocess.run(["sync", lock_path], stderr=subprocess.DEVNULL).returncode == 0
    print(f"the sync of {lock_path.name} succeeded: {is_synced}")
    run_command("chattr", "-i", *content_paths)
    run_command("cat", lock_path)
    committed_keys += [key for key in KEYS[-1:] if environment.put_key(key)]
    environment.close()
    environment = Environment(path, flags)
    keys = [key for key in KEYS if environment.has_key(key)]
    environment.close()
    check_condition(keys == committed_keys == KEYS,
                    f"with {lock_path.name}, keys {committed_keys} were committed, and {keys} exist")


def run_steps(deployment):
    image, disk = deployment.root / "image", deployment.root / "disk"
    disk.mkdir()
    run_command("mkfs.ext4", "-q", "-b", "4096", image, "64M")
    run_command("mount", "-o", "loop", image, disk)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    check_commits(deployment, mount_path, 0, mount_path / "lock.mdb")
    check_commits(deployment, mount_path / "jobs", MDB_NOSUBDIR, mount_path / "jobs-lock")


run_reproduction(run_steps)
