"""A backup is readable by every user if its directory has a default ACL.

Steps: give a directory of mode 755 the default ACL that `setfacl -d -m u:1000:r` makes. Back up into it.
Expected: only the owner can read the backup; uid 2000, whom the ACL does not name, gets EACCES.
With --control, the directory has no default ACL.
"""
import os
import struct
import sys

from harness import check_condition, run_as_user, run_reproduction


def back_up_under_default_acl(deployment):
    deployment.start_cluster(1)
    directory = deployment.root / "backups"
    directory.mkdir()
    if "--control" not in sys.argv:
        entries = [(0x01, 7, -1), (0x02, 4, 1000), (0x04, 5, -1), (0x10, 5, -1), (0x20, 5, -1)]
        os.setxattr(directory, "system.posix_acl_default",
                    struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    path = directory / "tree.backup"
    deployment.run_cli("backup", "-q", path)
    result = run_as_user(2000, lambda: path.read_bytes()[:16])
    check_condition(result == "EACCES", f"the backup has mode {path.stat().st_mode & 0o777:o}, and a read by uid 2000 "
                                        f"returned {result!r}")


run_reproduction(back_up_under_default_acl)
