"""A data directory on ext4 on a loop device whose sparse image is on a tmpfs. A full tmpfs fails its writebacks."""
import subprocess

from harness import capture_result


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


class FailingDisk:
    def __init__(self, deployment):
        backing, self.path = deployment.root / "backing", deployment.root / "disk"
        backing.mkdir()
        self.path.mkdir()
        self.filler_path = backing / "filler"
        run_command("mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", backing)
        image = backing / "image"
        run_command("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0,lazy_journal_init=0", image, "64M")
        # The metadata and the journal get their space in the tmpfs now, so that only data blocks can fail.
        run_command("fallocate", "-l", "64M", image)
        run_command("mount", "-o", "loop", image, self.path)
        deployment.data_directory = self.path / "contents"

    def start_errors(self):
        subprocess.run(["sync", "-f", self.path], stderr=subprocess.DEVNULL)  # It reports any earlier errors.
        run_command("fstrim", self.path)
        assert capture_result(self.filler_path.write_bytes, bytes(128 << 20)) == "ENOSPC"

    def stop_errors(self):
        self.filler_path.unlink(missing_ok=True)
