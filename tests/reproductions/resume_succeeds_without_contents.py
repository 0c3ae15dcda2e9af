"""CLI-11: `import --resume --data-directory` exits with 0 and prints nothing, although files still lack contents.

1. source/volume is a mount point with 20 files. Import the metadata of the source.
2. Add the contents with --resume while the volume is not mounted, as after a reboot.

Expected: every file of the copy can be read, or the resume fails. With --control, the volume stays mounted.
"""
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster()
    source, volume = deployment.root / "source", deployment.root / "volume"
    (source / "volume").mkdir(parents=True)
    volume.mkdir()
    for index in range(20):
        (volume / f"f{index}").write_text("contents")
    subprocess.run(["mount", "--bind", volume, source / "volume"], check=True)
    deployment.run_cli("import", "-q", source, "/copy")
    if "--control" not in sys.argv:
        subprocess.run(["umount", source / "volume"], check=True)
    result = deployment.run_cli("import", "-q", "--resume", "--data-directory", deployment.data_directory, source,
                                "/copy", check=False)
    reads = [capture_result(path.read_text) for path in (deployment.start_mount("mount") / "copy/volume").iterdir()]
    check_condition(result.returncode != 0 or reads == ["contents"] * 20,
                    f"the resume exits with {result.returncode} and prints {result.stdout!r}; "
                    f"{reads.count('EIO')} of {len(reads)} files give EIO")


run_reproduction(run_scenario)
