"""On a full NFS data directory, close succeeds for lost bytes, and the whole file then gives EIO for good.

It needs a kernel with an NFS client and server, so run it with run_on_linux_6_1.sh.
Steps: mounts A and B reach the data directory through one NFS mount each. A file has 8 KiB of fsynced bytes, and the
server has 16 KiB free. A process on A appends 50 KB. The NFS client writes them back, as after sync(1) or under memory
pressure. The next write gives ENOSPC, and the process closes the file. The server then gets more space.
Expected: B reads the fsynced bytes and can append. If close has succeeded, B also reads all accepted writes.
--control omits the sync, so that the mount's own flush meets the error.
"""
import ctypes
import os
import socket
import subprocess
import sys
from pathlib import Path

from harness import LIBC, capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
SYNCED_BYTES = b"s" * 8192
SYS_FINIT_MODULE = 313
MODULE_NAMES = ("oid_registry", "sunrpc", "auth_rpcgss", "grace", "nfs_acl", "lockd", "nfsd", "netfs", "fscache",
                "dns_resolver", "nfs", "nfsv4")
EXPORT_FLAGS = 0x2402  # NFSEXP_FSID, NFSEXP_NOSUBTREECHECK and NFSEXP_INSECURE_PORT.
EXPIRY_TIME = 2**31 - 1


def start_nfs_server(export_directory):
    if "FUSE_MODULE_PATH" not in os.environ:
        raise RuntimeError("run this script with run_on_linux_6_1.sh")
    module_paths = {path.stem: path for path in Path(os.environ["FUSE_MODULE_PATH"]).parents[2].rglob("*.ko")}
    for name in filter(module_paths.__contains__, MODULE_NAMES):
        LIBC.syscall(SYS_FINIT_MODULE, os.open(module_paths[name], os.O_RDONLY), b"", 0)
    export_directory.mkdir()
    subprocess.run(["mount", "-t", "nfsd", "nfsd", "/proc/fs/nfsd"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", export_directory], check=True)
    with socket.create_server(("127.0.0.1", 2049)) as listener:
        for path, line in (
                ("sys/fs/leases-enable", 0),
                ("net/rpc/auth.unix.ip/channel", f"nfsd 127.0.0.1 {EXPIRY_TIME} test"),
                ("net/rpc/nfsd.export/channel", f"test {export_directory} {EXPIRY_TIME} {EXPORT_FLAGS} 65534 65534 0"),
                ("net/rpc/nfsd.fh/channel", f"test 1 \\x00000000 {EXPIRY_TIME} {export_directory}"),
                ("fs/nfsd/versions", "-3 +4"), ("fs/nfsd/nfsv4gracetime", 10), ("fs/nfsd/portlist", listener.fileno()),
                ("fs/nfsd/threads", 4)):
            descriptor = os.open(f"/proc/{path}", os.O_WRONLY)
            os.write(descriptor, f"{line}\n".encode())
            os.close(descriptor)


def mount_nfs(path):
    """Each such mount has its own page cache and attribute cache, like another host."""
    path.mkdir()
    if LIBC.mount(b"127.0.0.1:/", bytes(path), b"nfs4", 0,
                  b"vers=4.2,addr=127.0.0.1,clientaddr=127.0.0.1,nosharecache") != 0:
        raise OSError(ctypes.get_errno(), f"cannot mount NFS on {path}")
    return path


def set_free_bytes(directory, free_bytes):
    usage = os.statvfs(directory)
    size = (usage.f_blocks - usage.f_bfree) * usage.f_frsize + free_bytes
    subprocess.run(["mount", "-o", f"remount,size={size}", directory], check=True)


def append_byte(path):
    with open(path, "ab") as file:
        return file.write(b"x")


def run_steps(deployment):
    export_directory = deployment.root / "export"
    start_nfs_server(export_directory)
    deployment.start_cluster(1)
    path_a, path_b = (deployment.start_mount(name, mount_nfs(deployment.root / f"nfs-{name}") / "contents") / "file"
                      for name in "ab")
    with open(path_a, "wb", buffering=0) as file:
        file.write(SYNCED_BYTES)
        os.fsync(file.fileno())
    set_free_bytes(export_directory, 16384)

    descriptor = os.open(path_a, os.O_WRONLY | os.O_APPEND)
    accepted_bytes = b"a" * os.write(descriptor, b"a" * 50000)
    if not IS_CONTROL:
        os.sync()
    write_result = capture_result(os.write, descriptor, b"b")
    close_result = capture_result(os.close, descriptor)
    print(f"the last write returned {write_result}, and close {close_result or 0}")
    set_free_bytes(export_directory, 1 << 26)

    contents = capture_result(path_b.read_bytes)
    expected = SYNCED_BYTES + (b"" if close_result else accepted_bytes)
    check_condition(isinstance(contents, bytes) and contents.startswith(expected),
                    f"a read on B returned {len(contents) if isinstance(contents, bytes) else contents}")
    append_result = capture_result(append_byte, path_b)
    check_condition(append_result == 1, f"an append on B returned {append_result}")


run_reproduction(run_steps)
