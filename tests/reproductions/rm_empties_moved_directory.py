"""`fieldlock rm -r` deletes the files of a directory that was moved out of the tree before the command reached it.

Steps: /scratch has 900 directories of 60 files. Start `fieldlock rm -r /scratch`. As soon as it has removed something,
rename the directory that is listed last to /keep, and check that all 60 files are there. Wait for the command, and
count them again. With --control, the rename precedes the command. The same steps run with GNU rm on the local file
system, for reference.
Expected: /keep still has its 60 files. It is outside the operand, and the command ignores an entry removed meanwhile.
"""
import os
import signal
import subprocess
import sys
import time

from harness import CLI, MissedRaceError, capture_result, check_condition, count_successes, pause_when, run_reproduction

IS_CONTROL = "--control" in sys.argv
DIRECTORY_COUNT, FILE_COUNT = 900, 60


def count_kept_files(api, root, command):
    """api is the os module or a client. Returns the number of files in root/keep after command has ended."""
    names = api.listdir(f"{root}/scratch")
    source = f"{root}/scratch/{names[-1]}"
    if IS_CONTROL:
        api.rename(source, f"{root}/keep")
    process = subprocess.Popen([*command, f"{root}/scratch"])
    pause_when(process, lambda: not all(
        isinstance(entries := capture_result(api.listdir, f"{root}/scratch/{name}"), list)
        and len(entries) == FILE_COUNT for name in names[:3]))
    # The command works on at most 256 directories at once.
    if len(api.listdir(f"{root}/scratch")) < DIRECTORY_COUNT // 2:
        raise MissedRaceError("the command may have entered the directory before the rename")
    if not IS_CONTROL:
        api.rename(source, f"{root}/keep")
    start_time = time.monotonic()
    assert len(api.listdir(f"{root}/keep")) == FILE_COUNT
    process.send_signal(signal.SIGCONT)
    process.wait()
    print(f"{command[0]} exited with {process.returncode}, {time.monotonic() - start_time:.2f} s after the rename")
    return len(api.listdir(f"{root}/keep"))


def remove_tree(deployment):
    deployment.start_cluster()
    directories = [f"/scratch/d{index}" for index in range(DIRECTORY_COUNT)]
    files = [f"{directory}/f{index}" for directory in directories for index in range(FILE_COUNT)]
    for directory in directories:
        os.makedirs(f"{deployment.root}{directory}")
    for path in files:
        os.mknod(f"{deployment.root}{path}")
    print("GNU rm left", capture_result(count_kept_files, os, deployment.root, ["rm", "-rf"]), "files")
    with deployment.open_client() as client:
        client.mkdir("/scratch")
        assert count_successes(client.mkdir_many(directories) + client.create_many(files)) == len(directories + files)
        kept_count = count_kept_files(client, "", [CLI, "rm", "-rq"])
    check_condition(kept_count == FILE_COUNT, f"/keep has {kept_count} of its {FILE_COUNT} files")


run_reproduction(remove_tree)
