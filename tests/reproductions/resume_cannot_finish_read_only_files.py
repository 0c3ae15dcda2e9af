"""CLI-11: after full disks, `import --resume` by an ordinary user never copies the xattrs of read-only files.

Steps: user 1000 imports 3,000 own files with mode 444 and 10 xattrs each. Meanwhile another program makes the server's
disk low, so the import ends with ENOSPC. Free the space, and resume twice.
Expected: the first resume exits with 0, and every file has its xattrs.
With --control, the files have mode 644.
"""
import json
import os
import subprocess
import sys

from harness import CLI, MissedRaceError, capture_result, check_condition, run_reproduction, wait_until

FILE_MODE = 0o644 if "--control" in sys.argv else 0o444
FILE_COUNT, XATTR_COUNT, UID = 3000, 10, 1000


def create_source(directory):
    directory.mkdir()
    os.chown(directory, UID, UID)
    for index in range(FILE_COUNT):
        path = directory / f"f{index}"
        path.touch()
        for xattr_index in range(XATTR_COUNT):
            os.setxattr(path, f"user.checksum{xattr_index}", b"value")
        os.chown(path, UID, UID)
        path.chmod(FILE_MODE)


def is_disk_low(deployment):
    status = json.loads(deployment.run_cli("cluster", "status", "--json", check=False).stdout)
    return status["servers"][0]["is_disk_low"]


def import_onto_low_disk(deployment):
    source_directory = deployment.root / "source"
    create_source(source_directory)
    deployment.initialize_cluster(1)
    disk_directory = deployment.server_directories[0] / "data"
    disk_directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400M", "tmpfs", disk_directory], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    client = deployment.open_client()
    client.mkdir("/home")
    client.chown("/home", UID, UID)
    arguments = ["import", "-q", "--uid", str(UID), "--gid", str(UID), source_directory, "/home/copy"]
    filler_path = disk_directory / "filler"

    def allocate_filler(available_mib):
        space = os.statvfs(disk_directory)
        with open(filler_path, "ab") as filler:
            os.posix_fallocate(filler.fileno(), filler.tell(), space.f_bavail * space.f_frsize - (available_mib << 20))

    allocate_filler(160)
    process = subprocess.Popen([CLI, *arguments], stderr=subprocess.DEVNULL)
    assert wait_until(lambda: isinstance(names := capture_result(client.listdir, "/home/copy"), list) and names, 30)
    allocate_filler(70)
    if process.wait() == 0:
        raise MissedRaceError("the import ended before the disk was low")
    filler_path.unlink()
    assert wait_until(lambda: not is_disk_low(deployment), 60)
    assert wait_until(lambda: isinstance(capture_result(client.create, "/probe"), int), 60)
    for _ in range(2):
        result = deployment.run_cli(*arguments, "--resume", check=False)
        incomplete_count = sum(len(client.listxattr(f"/home/copy/f{index}")) != XATTR_COUNT
                               for index in range(FILE_COUNT))
        check_condition(result.returncode == 0 and incomplete_count == 0,
                        f"the resume exited with {result.returncode}, and {incomplete_count} files lack xattrs")
        print(result.stdout.partition("\n")[0])


run_reproduction(import_onto_low_disk, timeout_s=200)
