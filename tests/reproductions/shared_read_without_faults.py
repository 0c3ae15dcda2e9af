"""Without any fault or proxy, a stat reaches a tree that its path never named.

Each round builds the trees `release`, `staging` and `approved`, 30 levels deep, and a path P that leads through 12
symlinks to `release`. Two threads of one session stat P's leaf and staging's leaf. Meanwhile another process exchanges
`staging` with `approved`, and after that switches P's last symlink to `staging`.

Expected: the stat of P never returns the leaf of the original `staging`, which was never beneath P.
With --control, the two threads use separate sessions.
"""
import multiprocessing
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import check_condition, run_reproduction, start_process

DEPTH, SYMLINK_COUNT = 30, 12
LEAF_SUFFIX = "/d" * DEPTH


def publish_trees(deployment, connection):
    with deployment.open_client() as client:
        while base := connection.recv():
            client.rename((base, "staging"), (base, "approved"), exchange=True)
            client.rename((base, "next"), (base, "current"))
            connection.send(True)


def make_chain(client, base, name):
    inode = client.mkdir((base, name))
    for _ in range(DEPTH):
        inode = client.mkdir((inode, "d"), fragment_count=1)
    return inode


def resolve_during_publications(deployment):
    deployment.start_cluster()
    connection, publisher_connection = multiprocessing.Pipe()
    start_process(publish_trees, deployment, publisher_connection)
    builder, outcomes, deadline = deployment.open_client(), Counter(), time.monotonic() + 80
    with ThreadPoolExecutor(3) as pool:
        while time.monotonic() < deadline and not outcomes["staging"]:
            base = builder.mkdir(f"/{outcomes.total()}")
            names = ("release", "staging", "approved")
            labels = dict(zip(pool.map(lambda name: make_chain(builder, base, name), names), names))
            for index in range(SYMLINK_COUNT):
                builder.symlink(f"l{index + 1}" if index + 1 < SYMLINK_COUNT else "current", (base, f"l{index}"))
            builder.symlink("release", (base, "current"))
            builder.symlink("staging", (base, "next"))
            with deployment.open_client() as session, deployment.open_client() as other_session:
                session.stat(base), other_session.stat(base)
                result = pool.submit(session.stat, (base, "l0" + LEAF_SUFFIX))
                other_result = pool.submit((other_session if "--control" in sys.argv else session).stat,
                                           (base, "staging" + LEAF_SUFFIX))
                time.sleep(random.uniform(0, 0.001))
                connection.send(base)
                connection.recv()
                other_result.result()
                outcomes[labels[result.result().st_ino]] += 1
    check_condition(not outcomes["staging"], f"the stats of P resolved to {dict(outcomes)}")


run_reproduction(resolve_during_publications)
