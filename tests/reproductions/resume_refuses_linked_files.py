"""CLI-11: `import --resume` never adds the contents of a file that has got another hard link in the copy.

1. Import the metadata of a tree with three files. 2. Run `cp -al copy snapshot` on a mount. No name is renamed.
3. Add the contents with --resume. 4. Remove the snapshot, and resume again.

Expected: the resume exits with 0, and the files have their contents. With --control, step 2 makes symlinks.
"""
import shutil
import subprocess
import sys

from harness import capture_result, check_condition, run_reproduction

NAMES = ("a", "b", "c")


def run_scenario(deployment):
    deployment.start_cluster()
    source = deployment.root / "source"
    source.mkdir()
    for count, name in enumerate(NAMES, 1):
        (source / name).write_text(name * count)
    deployment.run_cli("import", "-q", source, "/copy")
    mount_path = deployment.start_mount("mount")
    subprocess.run(["cp", "-Rs" if "--control" in sys.argv else "-al", mount_path / "copy", mount_path / "snapshot"],
                   check=True)
    for step in ("with the snapshot", "after its removal"):
        result = deployment.run_cli("import", "-q", "--resume", "--data-directory", deployment.data_directory, source,
                                    "/copy", check=False)
        print(result.stdout, end="")
        actual = [capture_result((mount_path / "copy" / name).read_text) for name in NAMES]
        check_condition(result.returncode == 0 and actual == [(source / name).read_text() for name in NAMES],
                        f"{step}, the resume exits with {result.returncode}, and reads give {actual}")
        shutil.rmtree(mount_path / "snapshot", ignore_errors=True)


run_reproduction(run_scenario)
