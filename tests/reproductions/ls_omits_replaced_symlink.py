"""`fieldlock ls -l` omits a symlink that another client replaces atomically, and exits with 0.

Steps: one session keeps creating /staging/link and renaming it to /out/latest, so that /out/latest always exists. Run
`fieldlock ls -l /out` and `fieldlock ls -l /out/latest` 60 times each. With --control, the commands have no -l.
Expected: every run prints the name once, and exits with 0.
"""
import collections
import sys
import threading

from harness import check_condition, run_reproduction

OPTIONS = [] if "--control" in sys.argv else ["-l"]


def list_replaced_symlink(deployment):
    deployment.start_cluster()
    client = deployment.open_client()
    client.mkdir_many(["/out", "/staging"])
    client.symlink("run", "/out/latest")
    stop_event = threading.Event()

    def replace_symlink():
        while not stop_event.is_set():
            client.symlink("run", "/staging/link")
            client.rename("/staging/link", "/out/latest")

    thread = threading.Thread(target=replace_symlink)
    thread.start()
    for path in ("/out", "/out/latest"):
        results = [deployment.run_cli("ls", *OPTIONS, path, check=False) for _ in range(60)]
        outcomes = collections.Counter("ok" if result.returncode == 0 and result.stdout.count("latest") == 1
                                       else f"exit {result.returncode}, output {result.stdout!r}" for result in results)
        check_condition(outcomes["ok"] == 60, f"ls {path}: {dict(outcomes)}")
    stop_event.set()
    thread.join()


run_reproduction(list_replaced_symlink)
