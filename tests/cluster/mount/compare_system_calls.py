"""Enumerates system calls over file types, users and modes, and compares a mount with a local directory.

Usage: compare_system_calls.py LOCAL_DIRECTORY MOUNT_POINT [STRIDE]

Each case is a list of steps, which runs as root in a chroot of its own on both sides. After each step, the results, the
attributes of every inode, and the set of timestamps that the step has changed must be equal. With STRIDE, only one in
STRIDE cases runs.
"""
import concurrent.futures
import ctypes
import errno
import itertools
import os
import socket
import stat
import sys
import time

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD, AT_SYMLINK_NOFOLLOW = -100, 0x100
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
CLOCK_REALTIME_COARSE = 5
UTIME_NOW, UTIME_OMIT = (0, 2**30 - 1), (0, 2**30 - 2)
PROCESS_COUNT = 8

# A user is a uid, a gid and further gids.
ROOT, OWNER, MEMBER, OTHER = (0, 0), (1000, 100, 200), (1001, 300, 100), (1002, 400)
USERS = (ROOT, OWNER, MEMBER, OTHER)
NODE_TYPES = {"file": stat.S_IFREG, "fifo": stat.S_IFIFO, "block": stat.S_IFBLK, "character": stat.S_IFCHR}
FILE_TYPES = (*NODE_TYPES, "socket", "directory", "symlink")


def check_return_value(return_value):
    if return_value < 0:
        raise OSError(ctypes.get_errno(), "")


def create_entry(path, file_type, mode=0o777):
    if file_type == "directory":
        os.mkdir(path, mode)
    elif file_type == "symlink":
        os.symlink("/target", path)
    elif file_type == "socket":
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(path)
    else:
        os.mknod(path, NODE_TYPES[file_type] | mode, os.makedev(4095, 1048575))


def create_owned_entry(path, file_type, mode=0o777, uid=OWNER[0], gid=OWNER[1]):
    create_entry(path, file_type)
    os.lchown(path, uid, gid)
    if file_type != "symlink":
        os.chmod(path, mode)


def rename_entry(path, new_path, flags):
    check_return_value(LIBC.renameat2(AT_FDCWD, path.encode(), AT_FDCWD, new_path.encode(), flags))


def set_times(path, atime, mtime, flags=0):
    check_return_value(LIBC.utimensat(AT_FDCWD, path.encode(), (ctypes.c_long * 4)(*atime, *mtime), flags))


def open_file(path, flags, *calls, mode=0o666):
    """Returns the result of each call, whose first argument becomes the descriptor, and the attributes after it."""
    descriptor = os.open(path, flags | os.O_NONBLOCK, mode)
    try:
        return [(capture_result(function, descriptor, *arguments), describe_status(os.fstat(descriptor)))
                for function, *arguments in calls]
    finally:
        os.close(descriptor)


def create_file(path, mode=0o666, flags=os.O_WRONLY, *calls):
    return open_file(path, flags | os.O_CREAT, *calls, mode=mode)


def call_by_path(_descriptor, function, *arguments):
    return function(*arguments)


def generate_creation_cases():
    for user, directory_mode, mode, umask in itertools.product(
            USERS, (0o777, 0o2777, 0o775), (0, 0o151, 0o7777, 0o2644), (0, 0o501)):
        yield [(ROOT, create_owned_entry, "d", "directory", directory_mode), (ROOT, os.umask, umask),
               *((user, create_entry, f"d/{file_type}", file_type, mode) for file_type in FILE_TYPES),
               (user, create_file, "d/empty", mode),
               (user, create_file, "d/written", mode, os.O_RDWR, (os.write, b"x"), (os.ftruncate, 9), (os.pread, 9, 0))]
    for file_type in FILE_TYPES:
        yield [(ROOT, create_entry, "a", file_type), (ROOT, create_file, "b"), (ROOT, os.link, "b", "a"),
               *((ROOT, create_entry, "a", new_type) for new_type in FILE_TYPES),
               (ROOT, create_file, "a", 0o644, os.O_EXCL)]


def generate_ownership_cases():
    for file_type, user, gid in itertools.product(FILE_TYPES, USERS, (100, 500)):
        setup = [(ROOT, create_owned_entry, "target", "file"), (ROOT, create_owned_entry, "a", file_type, 0, 1000, gid)]
        yield setup + [(user, os.chmod, "a", mode) for mode in (0o111, 0o111, 0o1621, 0o2755, 0o2644, 0o7777, 0)]
    for file_type, user, mode, function in itertools.product(
            FILE_TYPES, USERS, (0o644, 0o6555, 0o6666), (os.chown, os.lchown)):
        if function is os.lchown and file_type != "symlink":
            continue
        for ids in ((-1, -1), (1000, -1), (1001, -1), (-1, 100), (-1, 200), (-1, 400), (1000, 200), (0, 0)):
            yield [(ROOT, create_owned_entry, "target", "file", mode), (ROOT, create_owned_entry, "a", file_type, mode),
                   (user, function, "a", *ids)]


def generate_time_cases():
    times = (UTIME_NOW, UTIME_OMIT, (2**31, 100_000_001), (2**32, 999_999_999), (-1, 1), (0, 10**9))
    for file_type, user, mode in itertools.product(FILE_TYPES, USERS, (0o444, 0o664)):
        yield [(ROOT, create_owned_entry, "target", "file", mode), (ROOT, create_owned_entry, "a", file_type, mode),
               (user, set_times, "a", (1, 2), (3, 4)),
               *((user, set_times, "a", *pair, AT_SYMLINK_NOFOLLOW) for pair in itertools.product(times[:3], times))]


def generate_removal_cases():
    for file_type, user, directory_mode, uid in itertools.product(
            FILE_TYPES, USERS, (0o755, 0o1777, 0o666, 0o333), (0, 1002)):
        yield [(ROOT, create_owned_entry, "d", "directory", directory_mode),
               (ROOT, create_owned_entry, "d/a", file_type, 0o777, uid),
               (user, os.unlink if file_type == "directory" else os.rmdir, "d/a"),
               (user, os.rmdir if file_type == "directory" else os.unlink, "d/a")]
    for file_type in FILE_TYPES:
        yield [(ROOT, os.mkdir, "d"), (ROOT, os.mkdir, "e"), (ROOT, create_entry, "d/a", file_type),
               *((ROOT, os.rmdir, path) for path in ("d", "e/.", "e/..", "/")),
               *((ROOT, os.rename, *paths) for paths in (("e", "d"), ("e/.", "f"), ("e/..", "f"), ("d", "d/a/b")))]
    for flags in (os.O_RDONLY, os.O_RDWR):
        for removal in ((os.unlink, "a"), (os.rename, "b", "a")):
            yield [(OWNER, create_file, "a", 0o644, os.O_WRONLY, (os.write, b"text")), (OWNER, create_file, "b"),
                   (OWNER, open_file, "a", flags, (call_by_path, *removal), (os.pwrite, b"x", 6), (os.pread, 9, 0),
                    (os.fchmod, 0o600), (os.fchown, -1, 200), (os.ftruncate, 2))]
    yield [(ROOT, os.mkdir, "d"), (ROOT, open_file, "d", os.O_RDONLY, (call_by_path, os.rmdir, "d"), (os.listdir,))]


def generate_link_cases():
    for file_type, user, mode in itertools.product(FILE_TYPES, USERS, (0o600, 0o666, 0o4777)):
        yield [(ROOT, create_owned_entry, "a", file_type, mode), (ROOT, create_owned_entry, "d", "directory", 0o775),
               (user, os.link, "a", "b"), (user, os.link, "b", "d/c"), (user, os.chmod, "d/c", 0o201),
               (user, os.lchown, "b", -1, 200), (user, os.rename, "a", "b"), (user, os.unlink, "a"),
               (user, create_file, "e"), (user, os.rename, "e", "b"), (user, os.unlink, "d/c")]


def generate_rename_cases():
    def make_case(file_type, target_type, user, new_path, flags=0, directory_modes=(0o777, 0o777), uids=(1000, 1000)):
        return [*((ROOT, create_owned_entry, path, "directory", mode) for path, mode in zip("de", directory_modes)),
                (ROOT, create_owned_entry, "d/a", file_type, 0o755, uids[0]),
                *([(ROOT, create_owned_entry, new_path, target_type, 0o755, uids[1])] if target_type else []),
                (user, rename_entry, "d/a", new_path, flags) if flags else (user, os.rename, "d/a", new_path)]

    for file_type, target_type, new_path, flags in itertools.product(
            FILE_TYPES, (None, *FILE_TYPES), ("d/b", "e/b"), (0, RENAME_NOREPLACE, RENAME_EXCHANGE)):
        yield make_case(file_type, target_type, OWNER, new_path, flags)
    for file_type, has_target, user, new_path, directory_modes, uids in itertools.product(
            FILE_TYPES, (False, True), (OWNER, OTHER), ("d/b", "e/b"),
            ((0o1777, 0o777), (0o777, 0o1777), (0o755, 0o777), (0o777, 0o755)), ((0, 1002), (1002, 0), (1002, 1002))):
        yield make_case(file_type, has_target and file_type, user, new_path, 0, directory_modes, uids)


def generate_open_cases():
    access_modes = (os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_RDWR)
    extra_flags = (0, os.O_TRUNC, os.O_CREAT, os.O_CREAT | os.O_TRUNC, os.O_NOFOLLOW, os.O_DIRECTORY, os.O_NOATIME)
    # A mount is nodev, so it opens no device.
    for file_type, user, mode in itertools.product(
            ("file", "fifo", "socket", "directory", "symlink"), USERS, (0o642, 0o426, 0o264, 0o101)):
        yield [(ROOT, create_owned_entry, "a", file_type, mode),
               *((user, open_file, "a", access | flags) for access in access_modes for flags in extra_flags)]


def generate_size_cases():
    for file_type, user in itertools.product(FILE_TYPES, USERS):
        yield [(ROOT, create_owned_entry, "target", "file", 0o664), (ROOT, create_owned_entry, "a", file_type, 0o464),
               *((user, os.truncate, "a", size) for size in (1234567, 567, 567, 0, 0, -1, 2**40, 2**62))]
    calls = ((os.write, b"x"), (os.write, b""), (os.pwrite, b"x", 2**32 + 1), (os.ftruncate, 0), (os.ftruncate, 4),
             (os.ftruncate, 1234567), (os.ftruncate, -1), (os.posix_fallocate, 0, 567), (os.posix_fallocate, 1, 2),
             (os.posix_fallocate, 0, 0), (os.posix_fallocate, -1, 1))
    yield [(OWNER, create_file, "a", 0o644, os.O_RDWR, (os.posix_fallocate, 2**62, 2**62),
            (os.posix_fallocate, 2**62, 1), (os.ftruncate, 2**62), (os.pwrite, b"x", 2**62))]
    for user, mode, flags, call in itertools.product(
            (ROOT, OWNER, OTHER), (0o666, 0o6777, 0o2666), (os.O_RDONLY, os.O_WRONLY, os.O_RDWR), calls):
        yield [(OWNER, create_file, "a", 0o644, os.O_WRONLY, (os.write, b"text")), (ROOT, os.chmod, "a", mode),
               (user, open_file, "a", flags, call, (os.pread, 8, 0), (os.pread, 8, 2**32))]


def generate_path_cases():
    def make_steps(user, path):
        return [(user, *call) for call in (
            (os.chmod, path, 0o700), (os.chown, path, -1, 200), (os.lchown, path, -1, 200), (os.truncate, path, 1),
            (set_times, path, UTIME_NOW, UTIME_NOW), (open_file, path, os.O_RDONLY), (os.mkdir, path), (os.rmdir, path),
            (os.mkfifo, path), (os.unlink, path), (os.symlink, "file", path), (os.unlink, path), (create_file, path),
            (os.link, path, "link"), (os.rename, path, "moved"), (os.link, "file", path), (os.unlink, path),
            (os.rename, "file", path), (os.symlink, path, "pointer"))]

    setup = [(ROOT, create_owned_entry, file_type, file_type, 0o644) for file_type in FILE_TYPES]
    setup += [(ROOT, os.symlink, "loop", "loop")]
    for path in ("", "absent/a", "absent/", "loop", "loop/a", "n" * 255, "n" * 256, "n" * 256 + "/a", "n" * 1025,
                 *(file_type + suffix for file_type in FILE_TYPES for suffix in ("/", "/a"))):
        yield setup + make_steps(OWNER, path)
    parent = "/".join(["d" * 250] * 16)
    for path_length in (4095, 4096):
        yield [(OWNER, create_file, "file"), (OWNER, os.makedirs, parent),
               *make_steps(OWNER, f"{parent}/".ljust(path_length, "n"))]


def capture_result(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def switch_user(user):
    os.seteuid(0)
    os.setgroups(user[1:])
    os.setegid(user[1])
    os.seteuid(user[0])


def describe_status(status):
    return (stat.filemode(status.st_mode), status.st_uid, status.st_gid, status.st_nlink, status.st_rdev,
            None if stat.S_ISDIR(status.st_mode) else status.st_size)


def scan_tree(path="."):
    status = os.lstat(path)
    yield path, status
    if stat.S_ISDIR(status.st_mode):
        descriptor = os.open(path, os.O_RDONLY | os.O_NOATIME)
        names = sorted(os.listdir(descriptor))
        os.close(descriptor)
        for name in names:
            yield from scan_tree(os.path.normpath(f"{path}/{name}"))


def describe_time(status, previous_status, field, start_time_ns):
    time_ns = getattr(status, field)
    if previous_status and time_ns == getattr(previous_status, field):
        return "unchanged"
    return "now" if start_time_ns <= time_ns <= time.time_ns() else time_ns


def run_steps(steps):
    """Yields a dictionary of observations for each step."""
    statuses = dict(scan_tree())
    for user, function, *arguments in steps:
        # A local file system takes its timestamps from the coarse clock.
        start_time_ns = time.time_ns()
        while time.clock_gettime_ns(CLOCK_REALTIME_COARSE) <= start_time_ns:
            time.sleep(0.001)
        switch_user(user)
        observations = {"result": capture_result(function, *arguments)}
        switch_user(ROOT)
        previous_inodes = {status.st_ino: (path, status) for path, status in statuses.items()}
        statuses = dict(scan_tree())
        # A mount is noatime.
        fields = ["st_ctime_ns", "st_mtime_ns"] + ["st_atime_ns"] * (arguments[-1] == AT_SYMLINK_NOFOLLOW)
        for path, status in statuses.items():
            previous_path, previous_status = previous_inodes.get(status.st_ino, (None, None))
            observations[path] = (previous_path, *describe_status(status), {
                field: describe_time(status, previous_status, field, start_time_ns) for field in fields})
        yield observations


def run_in_chroot(root, steps):
    os.umask(0)
    os.mkdir(root)
    host_root = os.open("/", os.O_PATH)
    os.chroot(root)
    try:
        os.chdir("/")
        return list(run_steps(steps))
    finally:
        os.chdir(host_root)
        os.chroot(".")
        os.close(host_root)


def compare_case(index, steps):
    """Returns a description of the first difference, or None."""
    expected_steps, actual_steps = (run_in_chroot(f"{root}/case-{index}", steps) for root in sys.argv[1:3])
    for step_index, (expected, actual) in enumerate(zip(expected_steps, actual_steps)):
        if expected != actual:
            lines = [f"uid {user[0]}: {function.__name__}{arguments}"
                     for user, function, *arguments in steps[:step_index + 1]]
            lines += [f"{key}: expected {expected.get(key)}, got {actual.get(key)}"
                      for key in expected | actual if expected.get(key) != actual.get(key)]
            return "\n  ".join([f"case {index}:", *lines])
    return None


def main():
    stride = int(sys.argv[3]) if len(sys.argv) > 3 else 1
    cases = list(enumerate(itertools.chain(
        generate_creation_cases(), generate_ownership_cases(), generate_time_cases(), generate_removal_cases(),
        generate_link_cases(), generate_rename_cases(), generate_open_cases(), generate_size_cases(),
        generate_path_cases())))[::stride]
    with concurrent.futures.ProcessPoolExecutor(PROCESS_COUNT) as executor:
        differences = list(filter(None, executor.map(compare_case, *zip(*cases))))
    step_count = sum(len(steps) for _, steps in cases)
    print(*differences, f"{len(differences)} of {len(cases)} cases with {step_count} steps differ", sep="\n")
    sys.exit(bool(differences))


if __name__ == "__main__":
    main()
