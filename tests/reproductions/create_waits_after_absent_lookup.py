"""After a server crash, a create waits a whole lease if anybody ever polled another absent name in its directory.

The lease is 6 s here, so that it is distinct from the election (about 2 s with that lease).
1. A session stats the absent name /out/_SUCCESS three times, and closes. Twelve further sessions read /out.
2. 2 s later, the server that leads /out is killed.
3. A session creates a file with another name in /out, sets its size and renames it.

Expected: step 3 waits only for the election, so it takes under 4.5 s. With --control, nobody stats _SUCCESS.
"""
import json
import signal
import sys
import time

from harness import capture_result, check_condition, fieldlock, run_reproduction


def run_scenario(deployment):
    deployment.initialize_cluster(lease_ms=6000)
    # initialize_cluster writes lease_ms at the top level, and it belongs in the cluster table.
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text(path.read_text().replace("lease_ms = 6000\n", "").replace("[cluster]\n",
                                                                                  "[cluster]\nlease_ms = 6000\n"))
    deployment.start_servers()
    deployment.wait_for_cluster()
    writer = deployment.open_client()
    directory = writer.mkdir("/out")
    leader_id = json.loads(deployment.run_cli("locate", "--json", "/out").stdout)["server"]
    time.sleep(7)
    with deployment.open_client() as poller:
        for _ in range(0 if "--control" in sys.argv else 3):
            capture_result(poller.stat, "/out/_SUCCESS")
    # Some of these sessions use the leader as their session server, which registers it as a holder.
    readers = [deployment.open_client() for _ in range(12)]
    for reader in readers:
        reader.stat("/out", groups=fieldlock.Groups.OWNERSHIP)
    time.sleep(2)
    deployment.stop_servers(leader_id, signal_number=signal.SIGKILL)
    start_time = time.monotonic()
    writer.create((directory, "part-0.tmp"))
    writer.truncate((directory, "part-0.tmp"), 100)
    writer.rename((directory, "part-0.tmp"), (directory, "part-0"))
    duration_s = time.monotonic() - start_time
    check_condition(duration_s < 4.5,
                    f"create, set_size and rename of a new file took {duration_s:.2f} s; the lease is 6 s")


run_reproduction(run_scenario)
