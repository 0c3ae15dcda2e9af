"""A server accepts the journal/ and store/ of another cluster, and then replaces the data on all servers with them.

Steps: run another cluster, create /foreign in it, restart it a few times, and stop it. Start a new cluster of 3
servers, create /d0/f to /d63/f, and stop it. Replace journal/ and store/ of server 0, but not its `identity`, with
those of the other cluster, as a restore from the wrong backup or a mix-up of two volumes does. Start all servers.
Expected: server 0 exits with an error, or rebuilds. The two intact servers keep all files.
With --control, journal/ and store/ of server 0 are deleted instead.
"""
import shutil
import sys
import time
from harness import Deployment, check_condition, create_probe_files, run_reproduction, wait_until


def mix_up_directories(deployment):
    (deployment.root / "other").mkdir()
    other = Deployment(deployment.root / "other")
    other.start_cluster()
    with other.open_client() as client:
        client.mkdir("/foreign")
    for _ in range(3):
        other.stop_servers()
        other.start_servers()
        other.wait_for_cluster()
    other.stop_servers()

    deployment = Deployment(deployment.root)
    deployment.start_cluster()
    with deployment.open_client() as client:
        create_probe_files(client)
    time.sleep(1)
    deployment.stop_servers()
    for name in ("journal", "store"):
        shutil.rmtree(deployment.server_directories[0] / "data" / name)
        if "--control" not in sys.argv:
            shutil.copytree(other.server_directories[0] / "data" / name,
                            deployment.server_directories[0] / "data" / name)
    deployment.start_servers()
    if not wait_until(lambda: deployment.list_server_exits() or deployment.is_serving(), 20):
        raise RuntimeError("the cluster does not serve after 20 s")
    time.sleep(3)
    print("exits:", deployment.list_server_exits())
    if deployment.server_processes[0].poll() is not None:
        deployment.run_cli("cluster", "declare-lost", 0, check=False)
    with deployment.open_client(timeout=10) as client:
        results = client.stat_many(f"/d{index}/f" for index in range(64))
        names = client.listdir("/")
    print(f"the root has {len(names)} names: {sorted(names)[-3:]}")
    absent_count = sum(isinstance(result, FileNotFoundError) for result in results)
    check_condition(absent_count == 0, f"{absent_count} of 64 acknowledged files do not exist")
    check_condition("foreign" not in names, f"/foreign is {'' if 'foreign' in names else 'not '}listed")
    print("scrub:", deployment.run_cli("scrub", "--quiet", check=False).stdout.strip()[:300])


run_reproduction(mix_up_directories)
