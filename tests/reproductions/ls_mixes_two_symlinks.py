"""CORE-3: `ls -l` prints one symlink's inode and size with the target of the symlink that replaced it.

Steps: one session keeps replacing /out/latest with symlinks whose targets have different lengths. Run
`fieldlock ls -l --json /out` 100 times.
Expected: in each row, the size is the length of the target.
With --control, nobody replaces the symlink.
"""
import itertools
import json
import sys
import threading

from harness import check_condition, run_reproduction


def list_replaced_symlink(deployment):
    deployment.start_cluster()
    client = deployment.open_client()
    client.mkdir_many(["/out", "/staging"])
    client.symlink("run", "/out/latest")
    stop_event = threading.Event()

    def replace_symlink():
        for length in itertools.cycle(range(1, 100)):
            if stop_event.is_set() or "--control" in sys.argv:
                return
            client.symlink("r" * length, "/staging/link")
            client.rename("/staging/link", "/out/latest")

    thread = threading.Thread(target=replace_symlink)
    thread.start()
    outputs = [deployment.run_cli("ls", "-lq", "--json", "/out").stdout for _ in range(100)]
    stop_event.set()
    thread.join()
    rows = [json.loads(output) for output in outputs if output]
    mixed_count = sum(int(row["size"]) != len(row["target"]) for row in rows)
    check_condition(mixed_count == 0, f"{mixed_count} of {len(rows)} rows have the size of another symlink")


run_reproduction(list_replaced_symlink)
