"""CLI-9, CLI-11: a resume that misses a source directory exits with 0, and the import can never be completed.

Steps: source/volume is a mount point with 300 directories of 20 files. Kill the import, as a reboot does. Resume while
the volume is not mounted yet. Mount it, and resume again.
Expected: the last resume completes the copy.
With --control, the volume stays mounted.
"""
import os
import subprocess
import sys

from harness import CLI, MissedRaceError, capture_result, check_condition, pause_when, run_reproduction

DIRECTORY_COUNT, FILE_COUNT = 300, 20


def resume_import(deployment):
    deployment.start_cluster()
    client = deployment.open_client()
    source, volume = deployment.root / "source", deployment.root / "volume"
    (source / "volume").mkdir(parents=True)
    relative_paths = []
    for index in range(DIRECTORY_COUNT):
        (volume / f"d{index}").mkdir(parents=True)
        relative_paths.append(f"d{index}")
        for file_index in range(FILE_COUNT):
            relative_paths.append(f"d{index}/f{file_index}")
            (volume / relative_paths[-1]).touch()
    for relative_path in relative_paths:
        os.chown(volume / relative_path, 1000, 1000)
    mount_command = ["mount", "--bind", volume, source / "volume"]
    subprocess.run(mount_command, check=True)
    process = subprocess.Popen([CLI, "import", "-q", source, "/copy"])
    pause_when(process, lambda: len(capture_result(client.listdir, "/copy/volume")) > 50)
    process.kill()
    process.wait()
    if not any(isinstance(status, OSError)
               for status in client.stat_many([f"/copy/volume/{relative_path}" for relative_path in relative_paths])):
        raise MissedRaceError("the import had created every entry before it was killed")
    if "--control" not in sys.argv:
        subprocess.run(["umount", source / "volume"], check=True)
    first = deployment.run_cli("import", "-q", "--resume", source, "/copy", check=False)
    subprocess.run(mount_command, check=True)
    second = deployment.run_cli("import", "-q", "--resume", source, "/copy", check=False)
    print(second.stdout[:400])
    statuses = client.stat_many([f"/copy/volume/{relative_path}" for relative_path in relative_paths])
    absent_count = sum(isinstance(status, OSError) for status in statuses)
    root_owned_count = sum(not isinstance(status, OSError) and status.st_uid != 1000 for status in statuses)
    check_condition(absent_count + root_owned_count == 0,
                    f"the resumes exited with {first.returncode} and {second.returncode}; of {len(statuses)} entries, "
                    f"{absent_count} are absent and {root_owned_count} have the wrong owner")


run_reproduction(resume_import)
