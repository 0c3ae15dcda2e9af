"""Usage: fieldlock run -- python3 check_aliases.py DIRECTORY [TEST...]. DIRECTORY is on a mount, and this is root."""

import contextlib
import ctypes
import errno
import os
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor

ROOT = sys.argv.pop(1)
AT_FDCWD = -100
RENAME_EXCHANGE = 2
CREATE_FLAGS = os.O_CREAT | os.O_WRONLY
NAME_EVENTS = 0x3C0  # IN_MOVED_FROM, IN_MOVED_TO, IN_CREATE and IN_DELETE.
libc = ctypes.CDLL(None, use_errno=True)
libc.fopen.restype = libc.fopen64.restype = ctypes.c_void_p


def write_file(path, text=""):
    with open(path, "w") as file:
        file.write(text)


def read_file(path):
    with open(path) as file:
        return file.read()


def run_shell(script, prefix=()):
    return subprocess.run([*prefix, "sh", "-ec", script], capture_output=True, text=True)


class Aliases(unittest.TestCase):
    def setUp(self):
        os.chdir(tempfile.mkdtemp(dir=ROOT))
        os.chmod(".", 0o755)

    def assert_error(self, error_number, function, *arguments):
        with self.assertRaises(OSError) as context:
            function(*arguments)
        self.assertEqual(context.exception.errno, error_number)

    def test_each_function_uses_an_alias(self):
        watcher = libc.inotify_init1(os.O_NONBLOCK)
        libc.inotify_add_watch(watcher, b".", NAME_EVENTS)
        expected_names = set()
        for suffix in ("", "64"):
            for name, before, after in (
                ("open", [], [CREATE_FLAGS, 0o600]),
                ("openat", [AT_FDCWD], [CREATE_FLAGS, 0o600]),
                ("creat", [], [0o600]),
            ):
                os.close(getattr(libc, name + suffix)(*before, (name + suffix).encode(), *after))
                expected_names.add(name + suffix)
            for mode in ("w", "ab+", "wxe"):
                libc.fclose(ctypes.c_void_p(getattr(libc, "fopen" + suffix)((mode + suffix).encode(), mode.encode())))
                expected_names.add(mode + suffix)
            for name, text, after in (
                ("mkstemp", b"./XXXXXX", []),
                ("mkostemp", b"XXXXXX", [os.O_CLOEXEC]),
                ("mkstemps", b"XXXXXX.a", [2]),
                ("mkostemps", b"./aXXXXXX.a", [2, os.O_CLOEXEC]),
            ):
                pattern = ctypes.create_string_buffer(text)
                os.close(getattr(libc, name + suffix)(pattern, *after))
                expected_names.add(os.path.basename(pattern.value.decode()))
        for name, *arguments in (
            ("mkdir", b"d1", 0o700),
            ("mkdirat", AT_FDCWD, b"d2", 0o700),
            ("symlink", b"open", b"s1"),
            ("symlinkat", b"open", AT_FDCWD, b"s2"),
            ("link", b"open", b"l1"),
            ("linkat", AT_FDCWD, b"open", AT_FDCWD, b"l2", 0),
            ("rename", b"l1", b"l3"),
            ("renameat", AT_FDCWD, b"./l3", AT_FDCWD, b"./l4"),
            ("renameat2", AT_FDCWD, b"l4", AT_FDCWD, b"s1", RENAME_EXCHANGE),
            ("unlink", b"l2"),
            ("unlinkat", AT_FDCWD, b"s2", 0),
            ("remove", b"s1"),
        ):
            self.assertEqual(getattr(libc, name)(*arguments), 0, name)
        self.assertEqual(set(os.listdir()), expected_names | {"d1", "d2", "l4"})
        self.assertEqual(os.readlink("l4"), "open")
        self.assert_error(errno.EAGAIN, os.read, watcher, 4096)
        os.rmdir("d1")
        self.assertIn(b"d1", os.read(watcher, 4096))

    def test_a_new_file_gets_the_lowest_descriptor_and_none_leaks(self):
        os.close(lowest_descriptor := os.dup(0))
        descriptors = os.listdir("/proc/self/fd")
        self.assertEqual(os.open("a", CREATE_FLAGS), lowest_descriptor)
        os.close(lowest_descriptor)
        os.rename("a", "b")
        self.assertEqual(os.listdir("/proc/self/fd"), descriptors)

    def test_a_create_succeeds_with_one_free_descriptor(self):
        self.assertEqual(run_shell("ulimit -n 4; touch a").stderr, "")

    def test_existing_files_and_dangling_symlinks_are_opened(self):
        write_file("a", "first")
        os.mkdir("d")
        os.symlink("../b", "d/link")
        self.assertEqual(run_shell("echo second >> a; echo third > d/link").stderr, "")
        self.assertEqual((read_file("a"), read_file("b")), ("firstsecond\n", "third\n"))
        self.assert_error(errno.EEXIST, os.open, "a", CREATE_FLAGS | os.O_EXCL)
        self.assert_error(errno.EISDIR, os.open, "d", CREATE_FLAGS)

    def test_the_working_directory_follows_a_rename(self):
        parent = os.getcwd()
        os.mkdir("a")
        os.chdir("a")
        os.rename("../a", "../b")
        self.assertEqual(os.getcwd(), parent + "/b")

    def test_an_open_file_follows_a_rename_and_an_unlink(self):
        write_file("a")
        descriptor = os.open("a", os.O_RDONLY)
        os.rename("a", "b")
        os.unlink("b")
        self.assertEqual(os.readlink(f"/proc/self/fd/{descriptor}"), os.getcwd() + "/b (deleted)")

    def test_the_path_in_proc_can_be_opened(self):
        descriptor = os.open("a", CREATE_FLAGS)
        os.write(descriptor, b"text")
        self.assertEqual(read_file(os.readlink(f"/proc/self/fd/{descriptor}")), "text")

    def test_a_mount_point_in_another_namespace_is_busy(self):
        script = "touch a b 'c d'; mount --bind a 'c d'; ! rm 'c d'; ! mv b 'c d'; ! mv 'c d' e"
        self.assertEqual(run_shell(script, ["unshare", "--mount"]).stderr.count("busy"), 3)

    def test_the_kernel_checks_root_without_capabilities(self):
        write_file("a")
        os.chown(".", 1234, 1234)
        result = run_shell("! touch b; ! rm -f a; ! mkdir c", ["setpriv", "--bounding-set=-all"])
        self.assertEqual(result.stderr.count("Permission denied"), 3)
        self.assertEqual(os.listdir(), ["a"])

    def test_an_open_alias_obeys_a_later_chmod(self):
        descriptor = os.open("a", CREATE_FLAGS)
        alias = os.open(os.path.dirname(os.readlink(f"/proc/self/fd/{descriptor}")), os.O_PATH)
        os.chmod(".", 0o700)
        os.seteuid(1234)
        self.addCleanup(os.seteuid, 0)
        self.assert_error(errno.EACCES, lambda: os.stat("a", dir_fd=alias))

    def test_invalid_paths_keep_their_errors(self):
        for path, error_number in (
            (None, errno.EFAULT),
            (ctypes.c_void_p(0xDEADC0DE), errno.EFAULT),
            (b"", errno.ENOENT),
            (b"x" * 256, errno.ENAMETOOLONG),
            (b"./" * 1950 + b"x" * 200, errno.ENAMETOOLONG),
            (b"..", errno.EEXIST),
        ):
            self.assertEqual((libc.mkdir(path, 0o700), ctypes.get_errno()), (-1, error_number), path)
        os.mkdir("./" * 2040 + "a")
        self.assertEqual(os.listdir(), ["a"])

    def test_one_exclusive_create_of_each_name_succeeds(self):
        def count_successes(_):
            success_count = 0
            for index in range(30):
                with contextlib.suppress(FileExistsError):
                    os.close(os.open(str(index), CREATE_FLAGS | os.O_EXCL))
                    success_count += 1
            return success_count

        with ThreadPoolExecutor(8) as pool:
            self.assertEqual(sum(pool.map(count_successes, range(8))), 30)

    def test_creates_that_race_with_unlinks_succeed(self):
        def create_and_unlink(_):
            for _ in range(30):
                os.close(os.open("a", CREATE_FLAGS))
                with contextlib.suppress(FileNotFoundError):
                    os.unlink("a")

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(create_and_unlink, range(8)))
        self.assertEqual(os.listdir(), [])


unittest.main()
