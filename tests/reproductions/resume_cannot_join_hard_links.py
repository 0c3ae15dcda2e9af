"""After an outage, `import --resume` can never complete files with several links, and some read as empty.

Steps: import 6,000 files with two links each, with --timeout-ms 2000. Pause two of three servers for 3 s meanwhile, so
that calls time out. Run the import again with --resume, twice.
Expected: the source is unchanged, so the resume exits with 0 and each pair of names is one inode with the source's
bytes. With --control, the import is killed with SIGKILL instead.
"""
import os
import signal
import subprocess
import sys
import time

from harness import CLI, MissedRaceError, capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
FILE_COUNT = 6000


def resume_after_outage(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    source = deployment.root / "source"
    pairs = [(f"d{index % 200}/a{index}", f"d{index % 200}/b{index}") for index in range(FILE_COUNT)]
    for first, second in pairs:
        (source / first).parent.mkdir(parents=True, exist_ok=True)
        (source / first).write_bytes(b"content")
        os.link(source / first, source / second)
    arguments = ["import", "-q", "--uid", "0", source, "/imported"]
    with deployment.open_client() as client:
        process = subprocess.Popen([CLI, *arguments, "--timeout-ms", "2000"], stderr=subprocess.DEVNULL)
        while capture_result(lambda: client.get_totals("/imported")[0] > 100) is not True:
            pass
        if IS_CONTROL:
            process.kill()
        else:
            for signal_number, delay_s in ((signal.SIGSTOP, 3), (signal.SIGCONT, 0)):
                for server_id in (1, 2):
                    deployment.server_processes[server_id].send_signal(signal_number)
                time.sleep(delay_s)
        if process.wait() == 0:
            name_count = sum(len(client.listdir(f"/imported/{name}")) for name in client.listdir("/imported"))
            check_condition(name_count == 2 * FILE_COUNT, f"the import exited with 0 after {name_count} names")
            raise MissedRaceError("the import was not interrupted")
        for _ in range(2):
            result = deployment.run_cli(*arguments, "--resume", "--data-directory", deployment.data_directory,
                                        check=False)
        check_condition(result.returncode == 0, f"the second resume exited with {result.returncode} and "
                        f"{len(result.stdout.splitlines())} errors, such as {result.stdout[-64:]!r}")
        split_count = sum(client.stat(f"/imported/{first}").st_ino != client.stat(f"/imported/{second}").st_ino
                          for first, second in pairs)
    check_condition(split_count == 0, f"{split_count} pairs of links are two inodes")
    results = [capture_result((mount_path / "imported" / name).read_bytes) for pair in pairs for name in pair]
    check_condition(set(results) == {b"content"}, f"{results.count(b'')} names read as empty, and "
                                                  f"{results.count('EIO')} give EIO")


run_reproduction(resume_after_outage)
