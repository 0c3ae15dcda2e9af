"""A single user reads the sizes of files beneath a closed directory, by their inode numbers.

1. Through a mount, root writes 12,345 bytes to /private/file. /private has mode 0700, and the file 0600.
2. With a single-user certificate (uid 1000), the library's stat by handle gives EACCES.
3. With that certificate, and without the library, send the content call ContentUsageRead for that inode number.

Expected: the reply does not contain the size ("each call by handle needs search permission on all ancestors").
With --control, step 3 sends a ReadCall for the size group instead.
"""
import sys

from harness import capture_result, check_condition, fieldlock, get_inode, run_reproduction
from raw_session import CALL_END, CALL_INDEX, RawSession, RawUser, encode_fields

READ_CALL_INDEX, CONTENT_CALL_INDEX, USAGE_READ_INDEX, SIZE_GROUP = 0, 11, 3, 8
FILE_SIZE = 12345


def run_usage_read(deployment):
    deployment.start_cluster()
    raw_user = RawUser(deployment)
    path = deployment.start_mount("mount") / "private/file"
    path.parent.mkdir(0o700)
    path.write_bytes(bytes(FILE_SIZE))
    path.chmod(0o600)
    inode = get_inode(path.stat())
    with fieldlock.Client(str(raw_user.config_path)) as client:
        assert capture_result(client.stat, inode) == "EACCES"
    if "--control" in sys.argv:
        body = (READ_CALL_INDEX, 1000, 1000, 0, inode, 0, SIZE_GROUP, 0, 0, 0, 0, 0, 0, 0, 0, 0)
    else:
        body = (CONTENT_CALL_INDEX, USAGE_READ_INDEX, 1, inode, 0)
    with RawSession(raw_user) as session:
        session.exchange_hello()
        session.send_frame(encode_fields(CALL_INDEX, 1, 20000, *body, *CALL_END))
        while not raw_user.answer_count:
            reply = session.receive_frame()
    check_condition(encode_fields(FILE_SIZE) not in reply,
                    f"the reply is {reply.hex(' ')}; the size is encoded as {encode_fields(FILE_SIZE).hex(' ')}")


run_reproduction(run_usage_read)
