"""Checks the history of a run with --history."""

import argparse
import gzip
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path


def get_history_path(series: argparse.Namespace, options: argparse.Namespace) -> Path:
    return Path(series.output_directory, f"{options.name}.history.jsonl.gz")


def check_history(series: argparse.Namespace, options: argparse.Namespace) -> bool:
    """Prints the checker's report, and returns whether the history passed."""
    start_time = time.monotonic()
    with subprocess.Popen([options.bin / "fieldlock", "check-history", "/dev/stdin"], stdin=subprocess.PIPE) as checker:
        assert checker.stdin
        # The checker stops reading at an invalid line, and reports it.
        with suppress(BrokenPipeError), checker.stdin, gzip.open(get_history_path(series, options)) as history:
            shutil.copyfileobj(history, checker.stdin)
    print(f"{options.name}: check-history exited with {checker.returncode} after {time.monotonic() - start_time:.0f} s")
    return checker.returncode == 0
