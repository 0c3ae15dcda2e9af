"""A single-user client makes the servers drop other clients' stored results within seconds.

1. An admin's session has a mutation with an unknown outcome.
2. With a single-user certificate (uid 1000), and without the library, send a rename in each of the user's 64
   directories whose request epoch is 480 ahead of the server's, twice a second.
3. Restart the three servers one at a time, as a rolling upgrade does. 4. Resend the mutation of step 1.

Expected: the resend returns the mutation's result, because under a minute has passed.
With --control, the renames have the server's epoch.
"""
import random
import sys
import threading
import time

from harness import capture_result, check_condition, fieldlock, make_unknown_outcome_error, run_reproduction
from raw_session import CALL_END, CALL_INDEX, RawSession, RawUser, encode_fields

MUTATION_INDEX, RENAME_INDEX = 1, 6
EPOCH_LEAD = 0 if "--control" in sys.argv else 480


def send_renames(raw_user, directories, observed_epochs):
    with RawSession(raw_user, random.randrange(3), timeout_s=2) as session:
        session.exchange_hello()
        observed_epochs.append(session.request_epoch)
        session.send_frame(b"".join(
            encode_fields(CALL_INDEX, sequence, 1000, MUTATION_INDEX, session.client_id, sequence, 0,
                          session.request_epoch + EPOCH_LEAD, False, 1000, 1000, 0, 0, directory, source,
                          RENAME_INDEX, directory, destination, False, False, 0, False, False, 0,
                          0, 0, False, *CALL_END)
            for sequence, (directory, source, destination) in
            enumerate(((directory, *names) for directory in directories for names in ("ab", "ba")), 1)))
        session.discard_frames(0.3)


def expire_foreign_results(deployment):
    deployment.start_cluster()
    raw_user = RawUser(deployment)
    admin = deployment.open_client()
    admin.mkdir("/scratch", 0o1777)
    with fieldlock.Client(str(raw_user.config_path)) as user:
        directories = user.mkdir_many(f"/scratch/{index}" for index in range(64))
        user.create_many((directory, "a") for directory in directories)
    unknown_error = make_unknown_outcome_error(admin)
    start_time = time.monotonic()
    observed_epochs = []
    stop_event = threading.Event()

    def send_until_stopped():
        while not stop_event.wait(0.2):
            capture_result(send_renames, raw_user, directories, observed_epochs)

    threading.Thread(target=send_until_stopped, daemon=True).start()
    for server_id in range(3):
        time.sleep(2)
        deployment.stop_servers(server_id)
        time.sleep(2)
        deployment.start_servers(server_id)
        deployment.wait_for_cluster()
    stop_event.set()
    raw_user.require_answers()
    print(f"the request epoch went from {observed_epochs[0]} to {max(observed_epochs)}")
    time.sleep(20)
    try:
        result = admin.resend(unknown_error)
    except OSError as error:
        result = error
    check_condition(not isinstance(result, OSError),
                    f"after {time.monotonic() - start_time:.0f} s, the resend returned {result!r}")


run_reproduction(expire_foreign_results)
