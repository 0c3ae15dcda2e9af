"""A mutation waits for, and breaks, locks and grants on groups that it does not write.

Each case has a name and its inode on different shards, and a healthy session that has the name in its cache.
1. unlink: a file has two links. A session locks its xattr group. Another unlinks the older link, which writes only
`link`.
2. rmdir: a session locks the xattr group of a directory that is not empty. Another calls rmdir, which gives ENOTEMPTY.
3. paused: as 1, but without a lock. A paused process has only the file's size group in its cache.

Expected: no call conflicts with the lock or the grant, so each returns within 0.7 s (the lease is 1.5 s), and the
holder's next setxattr succeeds. With --control, no session has the name in its cache.
"""
import multiprocessing
import os
import signal
import sys
import time

from harness import capture_result, check_condition, fieldlock, run_reproduction

Groups = fieldlock.Groups


def get_shard(inode):
    return inode >> 52


def cache_name(reader, location):
    for _ in range(0 if "--control" in sys.argv else 3):
        reader.stat(location, groups=Groups.NONE)


def time_call(function, *arguments):
    start_time = time.monotonic()
    return capture_result(function, *arguments) or "ok", round(time.monotonic() - start_time, 2)


def write_under_lock(holder, inode):
    try:
        holder.setxattr(inode, "user.state", b"done")
        return "ok"
    except fieldlock.LockLostError:
        return "lock_lost"


def run_scenario(deployment):
    deployment.start_cluster()
    time.sleep(2)
    with deployment.open_client() as holder, deployment.open_client() as reader, deployment.open_client() as writer:
        directories = {get_shard(inode): (inode, f"d{index}") for index in range(8)
                       for inode in [writer.mkdir(f"/d{index}")]}
        directories.pop(0, None)
        (first, _), (second, _), (third, third_name) = list(directories.values())[:3]

        def create_linked_file(name):
            inode = writer.create((first, name))
            writer.rename((first, name), (second, name))
            writer.link(inode, (first, name))
            return inode

        inode = create_linked_file("a")
        with holder.lock(inode, Groups.XATTR):
            cache_name(reader, (second, "a"))
            result, duration_s = time_call(writer.unlink, (second, "a"))
            write_result = write_under_lock(holder, inode)
        check_condition(duration_s < 0.7 and write_result == "ok",
                        f"unlink: {result} in {duration_s} s, then the holder's write: {write_result}")

        writer.create((third, "file"))
        with holder.lock(third, Groups.XATTR):
            cache_name(reader, f"/{third_name}")
            result, duration_s = time_call(writer.rmdir, f"/{third_name}")
            write_result = write_under_lock(holder, third)
        check_condition(duration_s < 0.7 and write_result == "ok",
                        f"rmdir: {result} in {duration_s} s, then the holder's write: {write_result}")

        inode = create_linked_file("b")
        receiver, sender = multiprocessing.Pipe(False)

        def read_size():
            with deployment.open_client() as client:
                for index in range(10**9):
                    client.stat(inode, groups=Groups.SIZE)
                    time.sleep(0.02)
                    if index == 30:
                        sender.send(True)

        process = multiprocessing.get_context("fork").Process(target=read_size, daemon=True)
        process.start()
        receiver.recv()
        cache_name(reader, (second, "b"))
        os.kill(process.pid, signal.SIGSTOP)
        result, duration_s = time_call(writer.unlink, (second, "b"))
        process.kill()
        check_condition(duration_s < 0.7, f"paused: unlink gave {result} in {duration_s} s")


run_reproduction(run_scenario)
