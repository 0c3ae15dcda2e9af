"""CLI-9: `import` makes a name a hard link to an unrelated file, if the source has reused that file's inode number.

Steps: the source is on ext4, with 600 directories of 50 files. The first directory also has a file with two links.
Start the import. When that file is copied, remove its links from the source, and write a new file
with two links into a directory that the import has not listed yet. The pause only makes this order reliable.
Expected: the new names are absent, are reported, or have the new file's bytes and owner.
With --control, the first file keeps a link outside the source, so its inode number is not reused.
"""
import os
import signal
import subprocess
import sys

from harness import CLI, MissedRaceError, capture_result, check_condition, run_reproduction, wait_until

OLD_NAMES = ("old", "old.link")


def write_linked_file(directory, name, content, uid):
    (directory / name).write_bytes(content)
    os.chown(directory / name, uid, uid)
    os.link(directory / name, directory / f"{name}.link")
    return (directory / name).stat().st_ino


def import_live_tree(deployment):
    image_path, disk_path = deployment.root / "image", deployment.root / "disk"
    disk_path.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-N", "40000", image_path, "100M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image_path, disk_path], check=True)
    source_path = disk_path / "source"
    parent_path = source_path / "runs"
    parent_path.mkdir(parents=True)
    for index in range(600):
        (parent_path / str(index)).mkdir()
        for file_index in range(50):
            (parent_path / str(index) / str(file_index)).touch()
    names = os.listdir(parent_path)
    first_name, last_name = names[0], names[-1]
    old_inode = write_linked_file(parent_path / first_name, "old", b"sample A", 1000)

    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    process = subprocess.Popen([CLI, "import", "-q", "--data-directory", deployment.data_directory, source_path, "/i"])
    assert wait_until(lambda: all((mount_path / "i/runs" / first_name / name).exists() for name in OLD_NAMES), 30)
    process.send_signal(signal.SIGSTOP)
    if (mount_path / "i/runs" / last_name).exists():
        raise MissedRaceError("the import has already reached the last directory")
    if "--control" in sys.argv:
        os.link(parent_path / first_name / "old", disk_path / "kept")
    for name in OLD_NAMES:
        (parent_path / first_name / name).unlink()
    # As a job does, write the result in the work directory and publish it by a rename.
    new_inode = write_linked_file(parent_path / first_name, "new", b"sample B", 2000)
    for name in ("new", "new.link"):
        (parent_path / first_name / name).rename(parent_path / last_name / name)
    process.send_signal(signal.SIGCONT)
    exit_code = process.wait()
    print(f"the source's inode numbers are {old_inode} and {new_inode}")
    copy_path = mount_path / "i/runs" / last_name / "new"
    content, uid = capture_result(copy_path.read_bytes), copy_path.stat().st_uid
    check_condition(exit_code != 0 or (content, uid) == (b"sample B", 2000),
                    f"the import exited with {exit_code}; the copy of b'sample B' of uid 2000 has {content} and "
                    f"uid {uid}")


run_reproduction(import_live_tree)
