"""The files and processes of a run or a cluster on this machine."""

import argparse
import os
import signal
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from .waiting import wait_until

Process = subprocess.Popen[bytes]


def stop_process(process: Process, signal_number: int) -> None:
    process.send_signal(signal_number)
    with suppress(subprocess.TimeoutExpired):
        process.wait(10)
    process.kill()
    process.wait()


class Workspace(ExitStack):
    """A temporary directory and a log. Closing it stops its processes and deletes the directory."""

    def __init__(self, series: argparse.Namespace, options: argparse.Namespace, log_suffix: str) -> None:
        super().__init__()
        self.series, self.options = series, options
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir=series.data_directory)))
        self.directory.chmod(0o711)  # Unprivileged workers must reach the mount points.
        self.log_path = self.get_output_path(log_suffix)
        self.log_path.write_text("")

    def get_output_path(self, suffix: str) -> Path:
        return Path(self.series.output_directory, f"{self.options.name}-{self.series.index}.{suffix}")

    def start_process(
        self,
        output_name: str,
        command: Sequence[object],
        stop_signal: int = signal.SIGKILL,
        environment: dict[str, str] | None = None,
    ) -> Process:
        """Its standard output goes to the file `output_name` in the directory. `environment` has further variables."""
        settings = dict(setting.split("=", 1) for setting in self.options.environment)
        environment = os.environ | settings | (environment or {})
        arguments = [str(self.options.bin / command[0]), *map(str, command[1:])]
        with (self.directory / output_name).open("w") as output, self.log_path.open("a") as log:
            process = subprocess.Popen(arguments, stdout=output, stderr=log, env=environment)
        self.callback(stop_process, process, stop_signal)
        return process

    def run_process(self, command: Sequence[object], environment: dict[str, str] | None = None) -> str:
        """Returns its standard output."""
        process = self.start_process("output", command, environment=environment)
        if process.wait(self.series.timeout) != 0:
            raise ChildProcessError(f"{process.args!r} exited with {process.returncode}: {self.read_log_tail()}")
        return (self.directory / "output").read_text()

    def wait_for_start(self, process: Process, is_ready: Callable[[], bool]) -> None:
        wait_until(lambda: process.poll() is not None or is_ready(), f"the start of {process.args!r}")
        if process.returncode is not None:
            raise ChildProcessError(f"{process.args!r} exited at its start: {self.read_log_tail()}")

    def read_log_tail(self) -> str:
        return self.log_path.read_text()[-500:]
