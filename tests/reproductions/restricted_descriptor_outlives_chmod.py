"""Under a restricted certificate, a chmod stops the writes of a descriptor of a file that never had contents.

Steps: the library creates a file and sets its size. A mount with a compute node's or a single user's certificate opens
and maps it. Root gives the file mode 700, and for the compute node also its directory or both.
Then the descriptor and the mapping write, before and after an admin's mount has taken the write lock.
Expected: all bytes reach the file. The path stays denied, and so does a single user's handle in a closed directory.
"""
import mmap
import os

from harness import capture_result, check_condition, fieldlock, run_as_user, run_reproduction


def check_descriptor(admin, admin_mount, mount, owner_uid, closed_names):
    directory = f"{mount.name}-{owner_uid}-{len(closed_names)}-{closed_names[0]}"
    path = f"{directory}/file"
    admin.mkdir(f"/{directory}")
    inode = admin.create(f"/{path}", 0o666)
    admin.chown(inode, owner_uid, 0)
    admin.truncate(inode, 4)
    mtime_ns = admin.stat(inode).st_mtime_ns
    descriptor = os.open(mount / path, os.O_RDWR)
    check_condition(admin.stat(inode).st_mtime_ns == mtime_ns, f"{path}: the open keeps the mtime")
    mapping = mmap.mmap(descriptor, 4)
    mapping[0:1] = b"a"
    for name in closed_names:
        admin.chmod(f"/{directory}/{name}", 0o700)
    results = [capture_result(mapping.flush), capture_result(os.pwrite, descriptor, b"b", 1)]
    with open(admin_mount / path, "ab") as file:
        file.write(b"e")
    mapping[2:3] = b"c"
    results += [capture_result(mapping.close), capture_result(os.ftruncate, descriptor, 6),
                capture_result(os.close, descriptor), (admin_mount / path).read_bytes()]
    check_condition(results == [None, 1, None, None, None, b"abc\0e\0"], f"{path}: {results}")
    results = [run_as_user(1000, os.open, mount / path, os.O_RDWR), run_as_user(1000, os.truncate, mount / path, 0)]
    check_condition(results == ["EACCES"] * 2, f"{path}: an open and a truncation by path gave {results}")
    return inode


def run_scenario(deployment):
    deployment.start_cluster()
    admin_mount = deployment.start_mount("admin")
    config_path = deployment.root / "node.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "compute-node",
                       "--name", "node", "--output", config_path)
    os.environ["FIELDLOCK_CONFIG"] = str(config_path)
    node_mount = deployment.start_mount("node")
    deployment.use_single_user_certificate(1000)
    user_mount = deployment.start_mount("user")
    with deployment.open_client() as admin, fieldlock.Client() as user:
        for closed_names in (["file"], ["."], ["file", "."]):
            check_descriptor(admin, admin_mount, node_mount, 0, closed_names)
        inode = check_descriptor(admin, admin_mount, user_mount, 0, ["file"])
        admin.chmod(inode, 0o666)  # Only the ancestor may deny the truncation.
        descriptor = os.open(user_mount / "user-0-1-file/file", os.O_PATH)
        admin.chmod("/user-0-1-file", 0o700)
        results = [capture_result(user.stat, inode), capture_result(user.truncate, inode, 0),
                   capture_result(os.fstat, descriptor)]
        check_condition(results == ["EACCES"] * 3, f"the calls by handle gave {results}")


run_reproduction(run_scenario)
