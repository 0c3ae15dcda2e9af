"""After a chgrp on another mount, fchmod(2770) succeeds but stores 0770.

Steps: open a directory of uid 1000 and gid 3000 on mount A. Change its group to 2000 on mount B. Then uid 1000, a
member of group 2000, calls fchmod(02770) on A.
Expected: the mode is 2770, as on a local file system.
--control: fstat precedes fchmod.
"""
import os
import sys

from harness import compare_with_local, start_process

IS_CONTROL = "--control" in sys.argv


def set_setgid_after_chgrp(directory_a, directory_b):
    os.chown(directory_b, 1000, 3000)
    descriptor = os.open(directory_a, os.O_RDONLY)
    os.chown(directory_b, -1, 2000)

    def change_mode():
        os.setgroups([2000])
        os.setgid(1000)
        os.setuid(1000)
        if IS_CONTROL:
            os.fstat(descriptor)
        os.fchmod(descriptor, 0o2770)

    start_process(change_mode)()
    return f"{os.stat(directory_b).st_mode & 0o7777:o}"


compare_with_local(set_setgid_after_chgrp)
