"""`import` silently changes times outside the years 1678 to 2262.

1. On a tmpfs, give a file an mtime in the year 2300, and a directory one in 1601 (the zero of NTFS). 2. Import the
tree.

Expected: each mtime is copied, or the command names the entry in its output.
With --control, the years are 2200 and 1900.
"""
import calendar
import os
import subprocess
import sys
import time

from harness import check_condition, run_reproduction


def import_extreme_times(deployment):
    deployment.start_cluster(1)
    source_path = deployment.root / "source"
    source_path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", source_path], check=True)
    years = dict(zip(("late-file", "early-directory"), (2200, 1900) if "--control" in sys.argv else (2300, 1601)))
    (source_path / "late-file").touch()
    (source_path / "early-directory").mkdir()
    for name, year in years.items():
        os.utime(source_path / name, (calendar.timegm((year, 1, 1, 0, 0, 0)),) * 2)
    result = deployment.run_cli("import", "--uid", 0, source_path, "/copy", check=False)
    print(f"exit code {result.returncode}: {result.stdout.strip()}")
    with deployment.open_client() as client:
        for name in years:
            expected_ns, actual_ns = (source_path / name).stat().st_mtime_ns, client.stat(f"/copy/{name}").st_mtime_ns
            check_condition(actual_ns == expected_ns or name in result.stdout,
                            f"{name}: the source has the year {time.gmtime(expected_ns // 10**9).tm_year}, "
                            f"and the copy {time.gmtime(actual_ns // 10**9).tm_year}")


run_reproduction(import_extreme_times)
