"""A single user links another user's file, and so keeps access after its directory is closed.

1. uid 2000 has /home/owner (0755) with the files `readable` (0644) and `secret` (0600).
2. With a single-user certificate, uid 1000 links both into /scratch. Linux refuses that (fs.protected_hardlinks, the
   default of Debian), and so does a mount.
3. The owner closes /home/owner (0700), and then sets an xattr on `readable` and the size of `secret`.

Expected: uid 1000 cannot read that xattr or that size by handle.
With --control, step 2 is left out.
"""
import sys

from harness import capture_result, check_condition, fieldlock, run_reproduction


def link_foreign_files(deployment):
    deployment.start_cluster()
    user_config_path = deployment.root / "user.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "single-user",
                       "--name", "user", "--uid", 1000, "--gid", 1000, "--output", user_config_path)
    with deployment.open_client() as admin:
        admin.mkdir("/scratch", 0o1777)
        admin.makedirs("/home/owner")
        admin.chown("/home/owner", 2000, 2000)
    owner = deployment.open_client(2000, 2000)
    readable, secret = owner.create("/home/owner/readable", 0o644), owner.create("/home/owner/secret", 0o600)
    with fieldlock.Client(str(user_config_path)) as user:
        for name in () if "--control" in sys.argv else ("readable", "secret"):
            print(f"link of {name}:", capture_result(user.link, f"/home/owner/{name}", f"/scratch/{name}") or "ok")
    owner.chmod("/home/owner", 0o700)
    owner.setxattr(readable, "user.sample", b"set after the chmod")
    owner.truncate(secret, 12345)
    with fieldlock.Client(str(user_config_path)) as user:
        value = capture_result(user.getxattr, readable, "user.sample")
        size = capture_result(lambda: user.stat(secret).st_size)
    check_condition(value == "EACCES", f"getxattr of `readable` by handle returned {value}")
    check_condition(size == "EACCES", f"the size of `secret` by handle is {size}")


run_reproduction(link_foreign_files)
