"""`chmod -R` exits with 0 and skips files that are renamed within a directory of several listing pages.

Steps: /output has 40,000 files NAME.tmp. Start the command. As soon as it has changed one file, rename the 50 files
that are listed last to names with another stem, and thus another position in the listing.
Expected: the command follows a rename within a directory, as commands.md says, or exits with 1.
With --control, the renames precede the command.
"""
import subprocess
import sys

from harness import CLI, check_condition, count_successes, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
FILE_COUNT, RENAME_COUNT, MODE = 40000, 50, 0o600


def change_tree(deployment):
    deployment.start_cluster()
    with deployment.open_client(timeout=60) as client:
        client.mkdir("/output", fragment_count=8)
        assert count_successes(client.create_many(f"/output/{index}.tmp" for index in range(FILE_COUNT))) == FILE_COUNT
        paths = [f"/output/{name}" for name in client.listdir("/output")]
        new_paths = {path: f"/output/done{index}" for index, path in enumerate(paths[-RENAME_COUNT:])}

        def rename_files():
            for path, new_path in new_paths.items():
                client.rename(path, new_path)

        if IS_CONTROL:
            rename_files()
        process = subprocess.Popen([CLI, "chmod", "-Rq", f"{MODE:o}", "/output"])
        assert wait_until(lambda: client.stat(paths[0]).st_mode & 0o777 == MODE, 60)
        if not IS_CONTROL:
            rename_files()
        exit_code = process.wait()
        skipped_count = sum(status.st_mode & 0o777 != MODE for status in client.stat_many(new_paths.values()))
        check_condition(exit_code != 0 or skipped_count == 0,
                        f"chmod -R exited with {exit_code}, and skipped {skipped_count} of {RENAME_COUNT} files")


run_reproduction(change_tree, timeout_s=200)
