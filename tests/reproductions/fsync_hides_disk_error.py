"""After a write error of the data directory's disk, only one of a file's writers gets an error from fsync.

Steps: put the data directory on ext4 on a loop device whose sparse image is on a tmpfs. Fill the tmpfs, so that writes
to new blocks fail. Open one file twice, write 1 MiB through each descriptor, and fsync and close each. Free the tmpfs,
mount everything again, and read the file. Do the same directly on the ext4 file system.
Expected: a descriptor whose fsync and close succeeded has its bytes in the file. --control leaves the tmpfs empty.
"""
import os
import subprocess
import sys

from harness import LIBC, capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
RANGE_BYTES = 1 << 20


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def open_twice(path):
    descriptors = [os.open(path, os.O_WRONLY | os.O_CREAT) for _ in range(2)]
    os.write(descriptors[0], b"header")
    os.fsync(descriptors[0])
    return descriptors


def write_ranges(descriptors):
    for index, descriptor in enumerate(descriptors):
        os.pwrite(descriptor, b"AB"[index:index + 1] * RANGE_BYTES, (index + 1) * RANGE_BYTES)
    return [capture_result(os.fsync, descriptor) for descriptor in descriptors]


def run_steps(deployment):
    backing, disk = deployment.root / "backing", deployment.root / "disk"
    backing.mkdir()
    disk.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", backing)
    image = backing / "image"
    run_command("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image, "64M")
    # The metadata and the journal get their space in the tmpfs now, so that only data blocks can fail.
    run_command("fallocate", "-l", "64M", image)
    run_command("mount", "-o", "loop", image, disk)
    deployment.data_directory = disk / "contents"
    deployment.start_cluster()
    mount = deployment.start_mount("a")
    files = {"local": open_twice(disk / "file"), "mount": open_twice(mount / "file")}
    LIBC.syncfs(files["local"][0])
    run_command("fstrim", disk)
    (backing / "filler").touch()
    if not IS_CONTROL:
        assert capture_result((backing / "filler").write_bytes, bytes(128 << 20)) == "ENOSPC"
    results = {name: write_ranges(descriptors) for name, descriptors in files.items()}
    for name, descriptors in files.items():
        results[name] = [(error, capture_result(os.close, descriptor))
                         for error, descriptor in zip(results[name], descriptors)]
        print(f"{name}: errors of (fsync, close) on the two descriptors: {results[name]}")
    (backing / "filler").unlink()
    deployment.stop_mount("a")
    run_command("umount", disk)
    run_command("mount", "-o", "loop", image, disk)
    mount = deployment.start_mount("b")
    descriptor = os.open(mount / "file", os.O_RDONLY)
    for index, errors in enumerate(results["mount"]):
        content = capture_result(os.pread, descriptor, RANGE_BYTES, (index + 1) * RANGE_BYTES)
        intact_count = content.count(b"AB"[index]) if isinstance(content, bytes) else content
        check_condition(any(errors) or intact_count == RANGE_BYTES,
                        f"descriptor {index}: errors={errors}, intact bytes: {intact_count} of {RANGE_BYTES}")


run_reproduction(run_steps)
