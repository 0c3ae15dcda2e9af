"""`restore --check-only` accepts a backup whose version byte has changed.

1. Back up a small tree. 2. Change each of its first 64 bytes in turn by XOR 1, 2 and 3, and run `restore --check-only`.

Expected: each damaged file is refused ("checks every byte").
With --control, byte 16 (the version) is left out.
"""
import sys

from harness import check_condition, create_probe_files, run_reproduction


def change_backup_bytes(deployment):
    deployment.start_cluster(1)
    with deployment.open_client() as client:
        create_probe_files(client)
    backup_path, damaged_path = deployment.root / "tree.backup", deployment.root / "damaged.backup"
    deployment.run_cli("backup", "--quiet", backup_path)
    original = backup_path.read_bytes()
    accepted_changes = []
    for offset in range(64):
        for mask in () if offset == 16 and "--control" in sys.argv else (1, 2, 3):
            damaged_path.write_bytes(original[:offset] + bytes([original[offset] ^ mask]) + original[offset + 1:])
            if deployment.run_cli("restore", "--check-only", "--quiet", damaged_path, check=False).returncode == 0:
                accepted_changes.append(f"byte {offset}: {original[offset]} -> {original[offset] ^ mask}")
    check_condition(not accepted_changes, f"accepted changes: {accepted_changes}")


run_reproduction(change_backup_bytes)
