"""CLI-3: `chmod -R` fails for a hard link that is removed, and skips one that is renamed within its directory.

Steps: /project has 900 directories of 20 files, and hard links to files in /store, as `cp -l` makes them. Start the
command. As soon as it has changed one file, remove a link that is listed late. Repeat with a rename inside /project.
Expected: the removed name is ignored, the renamed one is changed, and both commands exit with 0.
With --control, these names are the only links of their files.
"""
import subprocess
import sys

from harness import CLI, MissedRaceError, check_condition, count_successes, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
DIRECTORY_COUNT, FILE_COUNT, LINK_COUNT = 900, 20, 50


def run_chmod(client, mode, change_name):
    """Calls change_name(path) during `chmod -R`, and returns the path, the exit code and the error output."""
    names = client.listdir("/project")
    first_files = [f"/project/{name}/f0" for name in names if name.startswith("run")][:20]
    path = "/project/" + [name for name in names if name.startswith("link")][-1]
    process = subprocess.Popen([CLI, "chmod", "-Rq", f"{mode:o}", "/project"], stderr=subprocess.PIPE, text=True)
    assert wait_until(lambda: any(status.st_mode & 0o777 == mode for status in client.stat_many(first_files)), 60)
    if client.stat(path).st_mode & 0o777 == mode:
        raise MissedRaceError(f"the command has already changed {path}")
    change_name(path)
    error_output = process.communicate()[1].strip()
    return path, process.returncode, error_output


def change_tree(deployment):
    deployment.start_cluster()
    directories = [f"/project/run{index}" for index in range(DIRECTORY_COUNT)]
    files = [f"{directory}/f{index}" for directory in directories for index in range(FILE_COUNT)]
    with deployment.open_client(timeout=60) as client:
        client.mkdir_many(["/project", "/store"])
        assert count_successes(client.mkdir_many(directories) + client.create_many(files)) == len(directories + files)
        for index in range(LINK_COUNT):
            client.create(f"/store/{index}")
            (client.rename if IS_CONTROL else client.link)(f"/store/{index}", f"/project/link{index}")
        _, exit_code, error_output = run_chmod(client, 0o770, client.unlink)
        check_condition(exit_code == 0, f"beside an unlink, chmod -R exited with {exit_code}: {error_output}")
        path, exit_code, error_output = run_chmod(client, 0o750, lambda path: client.rename(path, f"{path}.done"))
        mode = client.stat(f"{path}.done").st_mode & 0o777
        check_condition(exit_code == 0 and mode == 0o750,
                        f"beside a rename, chmod -R 750 left mode {mode:o} and exited with {exit_code}: {error_output}")


run_reproduction(change_tree, timeout_s=200)
