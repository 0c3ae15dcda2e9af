"""`import --resume` marks a source file that was overwritten as imported, and keeps its old bytes.

Steps: write a source file, and import the tree at once (within 1 s of that write) with --data-directory.
Overwrite the source file with as many other bytes. Run the same import with --resume.
Expected: the resume reports the file and exits with 1, or the destination has the new bytes.
With --control, the source file's last write is an hour before the first import.
"""
import os
import sys
import time

from harness import MissedRaceError, check_condition, measure_duration_s, run_reproduction

IS_CONTROL = "--control" in sys.argv


def resume_after_overwrite(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    source = deployment.root / "source"
    source.mkdir()
    for attempt in range(5):
        destination_name = f"imported-{attempt}"
        arguments = ["import", "-q", "--uid", 0, "--data-directory", deployment.data_directory]
        (source / "state").write_bytes(b"version 1")
        if IS_CONTROL:
            os.utime(source / "state", (time.time() - 3600,) * 2)
        if measure_duration_s(deployment.run_cli, *arguments, source, f"/{destination_name}") < 0.9:
            break
    else:
        raise MissedRaceError("each of 5 imports took over 0.9 s")
    time.sleep(2)
    (source / "state").write_bytes(b"version 2")
    result = deployment.run_cli(*arguments, "--resume", source, f"/{destination_name}", check=False)
    destination = mount_path / destination_name / "state"
    has_source_mtime = destination.stat().st_mtime_ns == (source / "state").stat().st_mtime_ns
    content = destination.read_bytes()
    check_condition(result.returncode != 0 or content == b"version 2",
                    f"the resume exited with {result.returncode} and printed {result.stdout!r}; the source holds "
                    f"b'version 2', the destination {content!r}; equal mtimes: {has_source_mtime}")


run_reproduction(resume_after_overwrite)
