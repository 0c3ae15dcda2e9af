"""A mount by root without CAP_DAC_READ_SEARCH, as in a container, enforces the old owner of a file.

It runs the steps of old_owner_enforced_after_chown.py, with the same option --control.
"""
import runpy

from harness import LIBC

PR_CAPBSET_DROP, CAP_DAC_READ_SEARCH = 24, 2

assert LIBC.prctl(PR_CAPBSET_DROP, CAP_DAC_READ_SEARCH, 0, 0, 0) == 0
runpy.run_module("old_owner_enforced_after_chown")
