"""One user's mutations that wait for one file make a shard refuse the mutations of all other users.

1. Start 3 servers. Create /file for uid 1000, and /other for uid 2000; both are on the root's shard.
2. 40 sessions of uid 1000 queue for an explicit lock on /file, which takes about a minute. Three more sessions of
   that uid send 48,000 Chmod calls for /file, which wait behind them.
3. After 10 s, uid 2000 calls chmod on /other and creates a file in /, three times each, with a timeout of 4 s.

Expected: the calls of uid 2000 succeed. With --control, step 2 sends 30,000 Chmod calls.
"""
import subprocess
import sys
import time

from harness import capture_result, check_condition, run_reproduction


def run_waiting_mutations(deployment):
    program = deployment.compile_program("fieldlock")
    deployment.start_cluster()
    with deployment.open_client() as admin:
        admin.chmod("/", 0o1777)
        for path, uid in (("/file", 1000), ("/other", 2000)):
            admin.chown(admin.create(path), uid, uid)
    call_count = 30000 if "--control" in sys.argv else 48000
    sender = subprocess.Popen([program, deployment.config_path, str(call_count)],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    sender.stdout.readline()
    time.sleep(10)
    with deployment.open_client(uid=2000, gid=2000, timeout=4) as client:
        results = [capture_result(client.chmod, "/other", 0o600) or "ok" for _ in range(3)]
        results += [capture_result(lambda: client.create(f"/new{index}") and "ok") for index in range(3)]
    check_condition(set(results) == {"ok"}, f"3 chmods and 3 creates of uid 2000 returned {results}")


run_reproduction(run_waiting_mutations)
