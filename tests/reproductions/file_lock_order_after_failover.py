"""Waiters for a file lock lose their order if the holder unlocks while the file's server is down.

1. A session holds an exclusive flock. Six sessions queue for it, 0.3 s apart. All use one clock.
2. The server that leads the file's shard is killed. 50 ms later, the holder unlocks.
3. Each waiter holds the lock for 0.2 s once it has it.

Expected: the waiters get the lock in their order of arrival, in each of 3 trials.
With --control, the holder unlocks 4 s after the kill, when the new leader serves.
"""
import json
import signal
import sys
import threading
import time

from harness import check_condition, run_reproduction


def run_scenario(deployment):
    deployment.start_cluster()
    orders = []
    for trial in range(3):
        path = f"/lock{trial}"
        clients = [deployment.open_client() for _ in range(7)]
        clients[0].create(path)
        leader_id = json.loads(deployment.run_cli("locate", "--json", path).stdout)["server"]
        order = []

        def wait_for_lock(index):
            with clients[index].flock(path):
                order.append(index)
                time.sleep(0.2)

        threads = [threading.Thread(target=wait_for_lock, args=(index,)) for index in range(1, 7)]
        with clients[0].flock(path):
            for thread in threads:
                thread.start()
                time.sleep(0.3)
            deployment.stop_servers(leader_id, signal_number=signal.SIGKILL)
            time.sleep(4 if "--control" in sys.argv else 0.05)
        for thread in threads:
            thread.join()
        for client in clients:
            client.close()
        orders.append(order)
        deployment.start_servers(leader_id)
        deployment.wait_for_cluster()
        time.sleep(2)
    check_condition(all(order == list(range(1, 7)) for order in orders),
                    f"the waiters got the lock in the orders {orders}")


run_reproduction(run_scenario)
