"""After an interrupted `data-directory bind` of a copy, a mount starts on the original and then fails its writes.

Steps: start a mount that checks every 6 minutes, and copy the data directory. Kill the `bind` of the copy once that
mount's writes fail. Start another mount on the original.
Expected: that mount is refused, or can write.
"""
import subprocess

from harness import CLI, MissedRaceError, MountRefusedError, capture_result, check_condition, pause_when
from harness import run_reproduction


def try_mount(deployment, name, data_directory):
    try:
        return deployment.start_mount(name, data_directory)
    except MountRefusedError:
        return None


def run_scenario(deployment):
    deployment.start_cluster(1, content_retention_ms=3600000)
    path = deployment.start_mount("old") / "file"
    copy = deployment.root / "copy"
    subprocess.run(["cp", "-a", deployment.data_directory, copy], check=True)
    bind = subprocess.Popen([CLI, "data-directory", "bind", "-q", copy])
    pause_when(bind, lambda: capture_result(path.write_bytes, b"data") == "EIO")
    bind.kill()
    bind.wait()
    if try_mount(deployment, "on-copy", copy):
        raise MissedRaceError("the bind had recorded the copy")
    mount = try_mount(deployment, "on-original", deployment.data_directory)
    result = capture_result((mount / "file").write_bytes, b"data") if mount else "a refusal of the mount"
    check_condition(result != "EIO", f"a write on the original gave {result}")


run_reproduction(run_scenario)
