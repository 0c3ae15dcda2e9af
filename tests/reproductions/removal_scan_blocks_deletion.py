"""A single-user client postpones the deletion of all users' contents for as long as it runs.

1. Start 3 servers with a retention of 2 s, and a mount. Root writes 8 files in 8 directories.
2. With a single-user certificate (uid 1000), and without the library, send each shard a RemovalScan that continues a
   pass, every 20 ms. 3. Root removes the files.

Expected: their contents are deleted within 20 s (10 retentions). The servers may refuse the calls.
With --control, step 2 sends IdentityRead at the same rate.
"""
import sys
import threading
import time

from harness import capture_result, check_condition, measure_duration_s, run_reproduction, wait_until
from raw_session import CALL_END, CALL_INDEX, RawSession, RawUser, encode_fields

SHARD_COUNT = 32
CONTENT_CALL_INDEX, IDENTITY_READ_INDEX, REMOVAL_SCAN_INDEX = 11, 0, 4
CONTENT = b"contents of a removed file"


def send_scans(raw_user, stop_event):
    with RawSession(raw_user, timeout_s=5) as session:
        session.exchange_hello()
        call_id = 0
        while not stop_event.is_set():
            frame = b""
            for shard in range(SHARD_COUNT):
                call_id += 1
                scan = REMOVAL_SCAN_INDEX, shard, 1, 2**63, 0
                request = (IDENTITY_READ_INDEX,) if "--control" in sys.argv else scan
                frame += encode_fields(CALL_INDEX, call_id, 5000, CONTENT_CALL_INDEX, *request, *CALL_END)
            session.send_frame(frame)
            session.discard_frames(0.02)


def send_scans_until_stopped(raw_user, stop_event):
    while not stop_event.is_set():
        capture_result(send_scans, raw_user, stop_event)


def block_deletion(deployment):
    deployment.start_cluster(content_retention_ms=2000)
    raw_user = RawUser(deployment)
    mount_path = deployment.start_mount("mount")
    paths = [mount_path / f"d{index}" / "file" for index in range(8)]
    for path in paths:
        path.parent.mkdir(0o700)
        path.write_bytes(CONTENT)
    assert deployment.count_content_files(CONTENT) == len(paths)
    stop_event = threading.Event()
    threading.Thread(target=send_scans_until_stopped, args=(raw_user, stop_event), daemon=True).start()
    wait_until(lambda: raw_user.answer_count or raw_user.protocol_errors, 30)
    time.sleep(1)
    for path in paths:
        path.unlink()
    delay_s = measure_duration_s(wait_until, lambda: not deployment.count_content_files(CONTENT), 20)
    remaining_count = deployment.count_content_files(CONTENT)
    check_condition(not remaining_count, f"{remaining_count} of 8 contents remain {delay_s:.1f} s after their removal")
    stop_event.set()
    raw_user.require_answers()
    delay_s = measure_duration_s(wait_until, lambda: not deployment.count_content_files(CONTENT), 20)
    print(f"{deployment.count_content_files(CONTENT)} remain {delay_s:.1f} s after the client stopped")


run_reproduction(block_deletion)
