"""A single-user client erases removal records of root's files, so their contents are never deleted.

1. Start 3 servers with a retention of 10 s, and a mount. Root writes 8 files with mode 0600.
2. With a single-user certificate (uid 1000), and without the library, send a RemovalErasure for generation 0 of those
   inodes every 5 ms. Root truncates the files to 0, and the client stops. Root then removes the files.

Expected: their contents are deleted within 30 s (3 retentions). The servers may refuse the calls.
With --control, step 2 sends IdentityRead at the same rate.
"""
import os
import sys
import threading
import time

from harness import capture_result, check_condition, get_inode, run_reproduction, wait_until
from raw_session import CALL_END, CALL_INDEX, RawSession, RawUser, encode_fields

CONTENT_CALL_INDEX, IDENTITY_READ_INDEX, REMOVAL_ERASURE_INDEX = 11, 0, 5
SUPERSEDED_CAUSE = 1
CONTENT = b"contents of a truncated and removed file"


def send_erasures(raw_user, inodes, stop_event):
    records = [field for inode in inodes for field in (inode, 0, SUPERSEDED_CAUSE, 0)]
    request = (IDENTITY_READ_INDEX,) if "--control" in sys.argv else (REMOVAL_ERASURE_INDEX, len(inodes), *records)
    with RawSession(raw_user) as session:
        session.exchange_hello()
        call_id = 0
        while not stop_event.is_set():
            call_id += 1
            session.send_frame(encode_fields(CALL_INDEX, call_id, 5000, CONTENT_CALL_INDEX, *request, *CALL_END))
            session.discard_frames(0.005)


def erase_removal_records(deployment):
    deployment.start_cluster(content_retention_ms=10000)
    raw_user = RawUser(deployment)
    mount_path = deployment.start_mount("mount")
    paths = [mount_path / f"file-{index}" for index in range(8)]
    for path in paths:
        path.touch(0o600)
        path.write_bytes(CONTENT)
    assert deployment.count_content_files(CONTENT) == len(paths)
    stop_event = threading.Event()
    inodes = [get_inode(path.stat()) for path in paths]
    sender = threading.Thread(target=capture_result, args=(send_erasures, raw_user, inodes, stop_event))
    sender.start()
    wait_until(lambda: raw_user.answer_count or raw_user.protocol_errors, 30)
    time.sleep(1)
    with deployment.open_client() as client:
        for inode in inodes:
            client.truncate(inode, 0)
    time.sleep(1)
    stop_event.set()
    sender.join()
    raw_user.require_answers()
    for path in paths:
        os.unlink(path)
    wait_until(lambda: not deployment.count_content_files(CONTENT), 30)
    remaining_count = deployment.count_content_files(CONTENT)
    scrub = deployment.run_cli("scrub", "--data-directory", deployment.data_directory, check=False)
    print("scrub:", scrub.stdout.strip().rpartition("\n")[2])
    check_condition(not remaining_count, f"{remaining_count} of 8 contents remain after their removal")


run_reproduction(erase_removal_records)
