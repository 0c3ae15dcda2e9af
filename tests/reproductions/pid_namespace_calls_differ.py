"""Calls from outside a mount's PID namespace have other results than on a local file system.

Steps: start mount A by root under `unshare --pid --fork`, and mount B normally. On A, members and non-members of group
2000 make each kind of call that depends on that group. Then A looks up names, B renames them, and A uses the new names.
B also changes groups, after which their members and others set the setgid bit on A, and write files with it.
Expected: the results equal those of a local directory. So the mount grants no more than the kernel has, and refuses
no lookup that is outside a rename.
"""
import fcntl
import itertools
import os
import subprocess

from harness import CLI, capture_result, check_condition, is_mounted, run_reproduction, start_process, wait_until


def lock_file(path):
    with open(path, "r+") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)


def copy_ownership(path):
    with open(path, "w") as file:
        os.fchmod(file.fileno(), 0o600)
        os.fchown(file.fileno(), -1, 2000)
        os.fchmod(file.fileno(), 0o2755)
    return read_ownership(path)


def read_ownership(path):
    status = os.stat(path)
    return oct(status.st_mode), status.st_gid


def use_group(root, gids):
    for name, uid, mode in (("", 0, 0o755), ("shared", 0, 0o2770), ("shared/moved", 0, 0o770), ("shared/empty", 0, 0),
                            ("own", 1000, 0o750), ("denied", 0, 0o707)):
        (root / name).mkdir()
        os.chown(root / name, uid, 2000)
        os.chmod(root / name, mode)
    file = root / "file"
    for path in (file, root / "shared/old"):
        path.write_text("x")
        os.chown(path, 0, 2000)
        path.chmod(0o660)

    def run_calls():
        os.setgroups(gids)
        os.setgid(1000)
        os.setuid(1000)
        os.chdir(root)
        return [(call, capture_result(*call)) for call in (
            (os.truncate, "file", 0), (os.utime, "file"), (os.setxattr, "file", "user.a", b"1"),
            (os.getxattr, "file", "user.a"), (os.removexattr, "file", "user.a"), (lock_file, "file"),
            (os.link, "file", "shared/link"), (os.symlink, "old", "shared/symlink"), (os.mkfifo, "shared/fifo"),
            (os.mkdir, "shared/new"), (read_ownership, "shared/new"), (os.rmdir, "shared/empty"),
            (os.rename, "shared/old", "shared/link"), (os.unlink, "shared/link"),
            (os.rename, "shared/moved", "own/moved"), (os.listdir, "denied"), (os.mkdir, "denied/new"),
            (os.mkfifo, "own/fifo"), (os.chown, "own/fifo", -1, 2000), (read_ownership, "own/fifo"),
            (os.chmod, "own", 0o2770), (read_ownership, "own"), (copy_ownership, "own/copy"))]

    return start_process(run_calls)()


def use_renamed_files(directory_a, directory_b):
    (directory_a / "other").mkdir(parents=True)
    results = []
    for index, function in enumerate((os.path.getsize, os.unlink, lambda path: path.write_text("y"),
                                      lambda path: os.rename(path, f"{path}.next"))):
        for new_name in (f"new{index}", f"other/new{index}"):
            (directory_b / "old").touch()
            os.stat(directory_a / "old")
            os.rename(directory_b / "old", directory_b / new_name)
            results.append((new_name, capture_result(function, directory_a / new_name)))
    return results


def use_changed_groups(directory_a, directory_b):
    def run_as_member(function, *arguments):
        def run_function():
            os.setgroups([2000, 3000])
            os.setgid(1000)
            os.setuid(1000)
            return capture_result(function, *arguments)

        return start_process(run_function)()

    (directory_b / "directory").mkdir(parents=True)
    (directory_b / "file").touch()
    results = []
    for name in ("file", "directory"):
        os.chown(directory_b / name, 1000, 0)
        descriptor = os.open(directory_a / name, os.O_RDONLY)
        for gid in (2000, 4000, 3000):
            os.chown(directory_b / name, -1, gid)
            os.fstat(descriptor)
            result = run_as_member(os.chmod, directory_a / name, 0o2755)
            results.append(((name, gid), (result, read_ownership(directory_b / name))))
        os.close(descriptor)
    return results


def write_setgid_files(directory_a, directory_b):
    def change_file(path, gids, function):
        os.setgroups(gids)
        os.setgid(1000)
        os.setuid(1000)
        descriptor = os.open(path, os.O_WRONLY)
        function(descriptor)
        os.close(descriptor)

    directory_b.mkdir(exist_ok=True)
    functions = {"write": lambda descriptor: os.write(descriptor, b"x"),
                 "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 10)}
    results = []
    for call, gid, mode in itertools.product(functions, (2000, 3000), (0o2666, 0o2676)):
        name = f"{call}-{gid}-{mode:o}"
        (directory_b / name).touch()
        os.chown(directory_b / name, 0, 2000)
        (directory_b / name).chmod(mode)
        start_process(change_file, directory_a / name, [gid], functions[call])()
        results.append((name, read_ownership(directory_b / name)))
    return results


def run_scenarios(directory_a, directory_b):
    return [*use_group(directory_a / "member", [2000]), *use_group(directory_a / "other", [3000]),
            *use_renamed_files(directory_a / "renames", directory_b / "renames"),
            *use_changed_groups(directory_a / "groups", directory_b / "groups"),
            *write_setgid_files(directory_a / "setgid", directory_b / "setgid")]


def compare_calls(deployment):
    deployment.start_cluster()
    mount_b = deployment.start_mount("b")
    local_directory, mount_a = deployment.root / "local", deployment.root / "a"
    local_directory.mkdir()
    mount_a.mkdir()
    subprocess.Popen(["unshare", "--pid", "--fork", "--kill-child", CLI, "mount", "--data-directory",
                      deployment.data_directory, mount_a])
    if not wait_until(lambda: is_mounted(mount_a), 40):
        raise RuntimeError("the mount did not start within 40 s")
    for expected, actual in zip(run_scenarios(local_directory, local_directory), run_scenarios(mount_a, mount_b)):
        # Before Linux 6.6, tmpfs has no user xattrs.
        check_condition(actual == expected or expected[1] == "ENOTSUP", f"{actual} (local: {expected[1]})")


run_reproduction(compare_calls)
