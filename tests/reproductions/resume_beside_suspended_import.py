"""CLI-11: `import --resume` accepts a tree whose import still runs, and that import then truncates fsynced writes.

1. An import is suspended (Ctrl-Z, or a frozen host).
2. `import --resume` completes the tree, exits with 0, and opens it to users.
3. A mount appends to the files that were empty after step 1, and calls fsync.
4. The first import continues.

Expected: the resume is refused, or the first import changes nothing after it. The appended bytes stay.
With --control, the first import is killed after step 1.
"""
import os
import signal
import subprocess
import sys
import time

from harness import CLI, MissedRaceError, capture_result, check_condition, pause_when, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster()
    copy = deployment.start_mount("mount") / "copy"
    source = deployment.root / "source"
    source.mkdir()
    for index in range(1000):
        (source / f"file-{index}").write_bytes(b"imported")
    arguments = ["import", "-q", "--data-directory", deployment.data_directory, source, "/copy"]
    process = subprocess.Popen([CLI, *arguments], stderr=subprocess.DEVNULL)

    def list_empty_files():
        time.sleep(0.1)
        return [path for path in copy.glob("*") if path.stat().st_size == 0]

    pause_when(process, list_empty_files)
    paths = list_empty_files()
    if not paths:
        raise MissedRaceError("no file is between its create and its set_size")
    if "--control" in sys.argv:
        process.kill()
    if deployment.run_cli(*arguments, "--resume", check=False).returncode != 0:
        check_condition("--control" not in sys.argv, "the resume is refused")
        return
    for path in paths:
        with open(path, "ab", buffering=0) as file:
            file.write(b", appended")
            os.fsync(file.fileno())
    process.send_signal(signal.SIGCONT)
    process.wait()
    results = [capture_result(path.read_bytes) for path in paths]
    wrong_results = [result for result in results if result != b"imported, appended"]
    check_condition(not wrong_results,
                    f"{len(wrong_results)} of {len(paths)} appended files differ: {set(wrong_results)}")


run_reproduction(run_scenario)
