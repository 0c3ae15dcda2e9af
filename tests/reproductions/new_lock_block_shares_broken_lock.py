"""A new lock block returns at once with a broken lock, while another session holds the exclusive lock.

1. Four threads of one session read two xattrs of /file in short blocks of `lock(shared=True)`. The blocks overlap.
2. Another session sets both xattrs to one value, 0.1 s apart, in blocks of an exclusive `lock`. There is no fault.

Expected: no reader block begins and ends inside one block of the writer, and no token is lower than the token of a
block that was entered earlier (LOCK-1, LOCK-4). With --control, each reader thread has its own session.
"""
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import check_condition, fieldlock, run_reproduction

XATTR = fieldlock.Groups.XATTR
DURATION_S = 8


def read_in_blocks(client, deadline):
    blocks = []
    while (start_time := time.monotonic()) < deadline:
        with client.lock("/file", XATTR, shared=True) as token:
            values = {client.getxattr("/file", name) for name in ("user.a", "user.b")}
            time.sleep(random.uniform(0.01, 0.05))
            blocks.append((start_time, time.monotonic(), token, len(values) > 1))
    return blocks


def write_in_blocks(client, deadline):
    blocks = []
    while time.monotonic() < deadline:
        time.sleep(0.2)
        with client.lock("/file", XATTR) as token:
            start_time = time.monotonic()
            client.setxattr("/file", "user.a", b"%d" % token)
            time.sleep(0.1)
            client.setxattr("/file", "user.b", b"%d" % token)
            blocks.append((start_time, time.monotonic(), token))
    return blocks


def run_scenario(deployment):
    deployment.start_cluster()
    writer = deployment.open_client()
    writer.create("/file")
    for name in ("user.a", "user.b"):
        writer.setxattr("/file", name, b"")
    shared_client = deployment.open_client()
    readers = [deployment.open_client() if "--control" in sys.argv else shared_client for _ in range(4)]
    deadline = time.monotonic() + DURATION_S
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(read_in_blocks, client, deadline) for client in readers]
        writes = write_in_blocks(writer, deadline)
        reads = [block for future in futures for block in future.result()]
    enclosed = [read for read in reads if any(write[0] < read[0] and read[1] < write[1] for write in writes)]
    outdated = [read for read in reads if any(write[0] < read[0] and read[2] < write[2] for write in writes)]
    print(f"{len(writes)} writer blocks; {len(reads)} reader blocks with {len({read[2] for read in reads})} tokens, "
          f"of which {sum(read[3] for read in reads)} read half an update")
    check_condition(not enclosed, f"{len(enclosed)} shared blocks began and ended inside an exclusive block")
    check_condition(not outdated, f"{len(outdated)} blocks got a token below an earlier one")


run_reproduction(run_scenario)
