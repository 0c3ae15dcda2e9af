"""CLI-3: `chmod -R` and `chown -R` exit with 0 and skip a subtree that was renamed inside its own directory.

Steps: /project has 900 directories of 20 files. Start the command. As soon as it has changed one file, rotate the
directory that is listed last: rename it from NAME to NAME.SUFFIX, and create a new NAME. It never leaves /project.
Expected: the command follows the rename, as commands.md says, or reports the entry and exits with 1.
With --control, no new NAME is created.
"""
import subprocess
import sys

from harness import CLI, MissedRaceError, check_condition, count_successes, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
DIRECTORY_COUNT, FILE_COUNT = 900, 20


def check_command(client, arguments, is_changed):
    names = [name for name in client.listdir("/project") if client.access(f"/project/{name}/f0", 0)]
    old_path, new_path = f"/project/{names[-1]}", f"/project/{names[-1]}.{arguments[0]}"
    process = subprocess.Popen([CLI, *arguments, "/project"])
    assert wait_until(lambda: any(is_changed(client.stat(f"/project/{name}/f0")) for name in names[:20]), 60)
    client.rename(old_path, new_path)
    if not IS_CONTROL:
        client.mkdir(old_path)
        client.create(f"{old_path}/f0")
    if process.poll() is not None:
        raise MissedRaceError("the command ended before the rename")
    exit_code = process.wait()
    paths = [new_path] + client.listdir(new_path)
    paths[1:] = [f"{new_path}/{name}" for name in paths[1:]]
    skipped_count = sum(not is_changed(status) for status in client.stat_many(paths))
    check_condition(exit_code != 0 or skipped_count == 0,
                    f"{arguments[0]} -R exited with {exit_code}, and skipped {skipped_count} of {len(paths)} entries")


def change_tree(deployment):
    deployment.start_cluster()
    directories = [f"/project/run{index}" for index in range(DIRECTORY_COUNT)]
    files = [f"{directory}/f{index}" for directory in directories for index in range(FILE_COUNT)]
    with deployment.open_client(timeout=60) as client:
        client.mkdir("/project")
        assert count_successes(client.mkdir_many(directories) + client.create_many(files)) == len(directories + files)
        check_command(client, ["chmod", "-Rq", "770"], lambda status: status.st_mode & 0o777 == 0o770)
        check_command(client, ["chown", "-Rq", "1000"], lambda status: status.st_uid == 1000)


run_reproduction(change_tree, timeout_s=200)
