"""A single-user client that gives two renames one sequence number crashes the servers.

1. Start 3 servers. Issue a single-user certificate for uid 1000, who owns 4 source and 4 destination directories.
2. Over TLS with that certificate, and without the library, send well-formed renames of distinct files onto a few
   names. Each sequence number is used for 3 renames, of which the first two have a timeout of a few ms.
3. If a server exits, stop the client, and restart all servers twice.

Expected: no server exits. The servers may refuse the renames or close the connection.
With --control, each rename has its own sequence number.
"""
import random
import signal
import sys
import time

from harness import capture_result, check_condition, fieldlock, run_reproduction
from raw_session import CALL_END, CALL_INDEX, RawSession, RawUser, encode_fields

MUTATION_INDEX, RENAME_INDEX = 1, 6
FILE_COUNT = 900  # Of each source directory.


def send_renames(raw_user, sources, destinations, is_reused):
    """Renames the files of sources in one session, in frames of 10 groups of 3 calls."""
    with RawSession(raw_user, timeout_s=5) as session:
        session.exchange_hello()
        call_id = 0
        for directory in sources:
            for first_index in range(0, FILE_COUNT, 30):
                frame = b""
                for index in range(first_index, first_index + 30):
                    sequence = 1 + (call_id // 3 if is_reused else call_id)
                    call_id += 1
                    timeout_ms = 1000 if index % 3 == 2 else random.randint(1, 4) * (1 + index % 3)
                    frame += encode_fields(
                        CALL_INDEX, call_id, timeout_ms, MUTATION_INDEX,
                        session.client_id, sequence, 0, session.request_epoch, False, 1000, 1000, 0, 0,
                        directory, f"f{index}",
                        RENAME_INDEX, random.choice(destinations), "target", False, False, 0, False, False, 0,
                        0, 0, False, *CALL_END)
                session.send_frame(frame)
                session.discard_frames(0.005)
        session.discard_frames(0.3)


def run_reused_sequences(deployment):
    deployment.start_cluster()
    raw_user = RawUser(deployment)
    with deployment.open_client() as admin:
        admin.mkdir("/scratch", 0o1777)

    end_time = time.monotonic() + 40
    round_count = 0
    while time.monotonic() < end_time and not deployment.list_server_exits():
        round_count += 1
        with fieldlock.Client(str(raw_user.config_path), timeout=5) as user:
            directories = [capture_result(lambda: user.mkdir(f"/scratch/{round_count}-{index}", fragment_count=1))
                           for index in range(8)]
            if not all(isinstance(directory, int) for directory in directories):
                continue
            sources, destinations = directories[:4], directories[4:]
            user.create_many((directory, f"f{index}") for directory in sources for index in range(FILE_COUNT))
        capture_result(send_renames, raw_user, sources, destinations, "--control" not in sys.argv)
    raw_user.require_answers()
    time.sleep(6)
    exits = deployment.list_server_exits()
    check_condition(not exits, f"{len(exits)} servers exited in {round_count} rounds: {set(exits)}")
    for _ in range(2 if exits else 0):
        deployment.stop_servers(signal_number=signal.SIGKILL)
        deployment.start_servers()
        time.sleep(10)
        exits = deployment.list_server_exits()
        check_condition(not exits, f"{len(exits)} servers exited after a restart without clients")


run_reproduction(run_reused_sequences)
