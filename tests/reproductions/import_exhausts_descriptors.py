"""CLI-9: with a hard limit of 1,024 descriptors, `import` cannot copy an ordinary tree of depth 8.

Steps: the source has 600 directories, each with a chain of 6 directories and one file. Import it under that limit.
Expected: the import succeeds.
With --control, the limit is 8,192.
"""
import subprocess
import sys

from harness import CLI, check_condition, run_reproduction

DESCRIPTOR_LIMIT = 8192 if "--control" in sys.argv else 1024


def import_tree(deployment):
    deployment.start_cluster()
    source = deployment.root / "source"
    for index in range(600):
        directory = source / f"sample{index}/run/lane/align/sorted/qc/final"
        directory.mkdir(parents=True)
        (directory / "report").touch()
    result = subprocess.run(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", CLI, "import", "-q", source, "/copy"],
                            text=True, capture_output=True)
    print(result.stderr[:400])
    check_condition(result.returncode == 0, f"the import exited with {result.returncode}, and "
                                            f"{result.stderr.count('Too many open files')} entries gave EMFILE")


run_reproduction(import_tree)
