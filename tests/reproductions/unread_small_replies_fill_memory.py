"""Clients that never read their small replies take a server's memory in proportion to their number.

Steps: 20 connections of one single-user certificate each send 100,000 reads of an xattr of 300 bytes, and read nothing.
Expected: the server, which has one session loop, grows by less than 640 MiB. It may close connections.
With --control, the connections read their replies.
"""
import re
import sys
import time
from pathlib import Path

from harness import capture_result, check_condition, run_reproduction
from raw_session import CALL_END, CALL_INDEX, RawSession, RawUser, encode_fields

READ_CALL_INDEX, RENEW_LEASE_INDEX, XATTR_GROUP = 0, 2, 4
MAX_GROWTH_MIB = 640


def read_resident_mib(process):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


def leave_replies_unread(deployment):
    deployment.start_cluster(session_loops=1)
    raw_user = RawUser(deployment)
    with deployment.open_client() as admin:
        inode = admin.create("/file")
        admin.setxattr(inode, "user.key", bytes(300))
    body = (READ_CALL_INDEX, 1000, 1000, 0, inode, 0, XATTR_GROUP, 1, "user.key", 0, 0, 0, 0, 0, 0, 0, 0)
    frame = b"".join(encode_fields(CALL_INDEX, call_id, 20000, *body, *CALL_END) for call_id in range(1, 501))
    sessions = [RawSession(raw_user) for _ in range(20)]
    for session in sessions:
        session.exchange_hello()
    sessions[0].send_frame(frame)
    while not raw_user.answer_count:
        sessions[0].receive_frame()
    frame += encode_fields(RENEW_LEASE_INDEX, 0)
    initial_mib = read_resident_mib(deployment.server_processes[0])
    for _ in range(200):
        for session in sessions:
            capture_result(session.send_frame, frame)
            session.discard_frames(0.01) if "--control" in sys.argv else time.sleep(0.002)
    growth_mib = read_resident_mib(deployment.server_processes[0]) - initial_mib
    check_condition(growth_mib < MAX_GROWTH_MIB, f"the server grew by {growth_mib} MiB")


run_reproduction(leave_replies_unread)
