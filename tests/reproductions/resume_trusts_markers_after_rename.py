"""`import --resume` acts on a user's markers once the copy has been renamed, even back to its own name.

Steps: as in resume_trusts_users_markers, but the parent of the copy is not sticky, and the user renames the copy and
renames it back after making the state directory. Root adds the contents with --resume.
Expected: the resume fails, and creates nothing in the user's directory. It creates its own once that is removed.
--control omits the two renames.
"""
import os
import sys

from harness import check_condition, run_as_user, run_reproduction

USER_ID = 1000


def find_state_name(deployment, mount_path, name):
    """Returns the state directory of the destination `name`, which an import that cannot chown leaves behind."""
    source = deployment.root / "probe"
    source.mkdir(exist_ok=True)
    parent = mount_path / f"probe-{name}"
    parent.mkdir()
    parent.chmod(0o777)
    deployment.run_cli("import", "-q", "--uid", USER_ID, "--gid", USER_ID, source, f"/{parent.name}/{name}",
                       check=False)
    return next(parent.glob(".fieldlock-import-*")).name


def run_steps(deployment):
    deployment.start_cluster()
    mount_path = deployment.start_mount("a")
    source, shared = deployment.root / "source", mount_path / "shared"
    (source / "private").mkdir(mode=0o700, parents=True)
    (source / "private/secret").write_bytes(b"secret")
    source.chmod(0o777)
    shared.mkdir()
    shared.chmod(0o777)
    deployment.run_cli("import", "-q", source, "/shared/tree")
    state_path = shared / find_state_name(deployment, mount_path, "tree")
    name_hash = find_state_name(deployment, mount_path, "private").rpartition("-")[2]

    def replace_directory():
        (shared / "tree/private").rename(shared / "tree/moved")
        (shared / "tree/private").mkdir(mode=0o700)
        state_path.mkdir(mode=0o700)
        (state_path / f"{(shared / 'tree').stat().st_ino}-{name_hash}.all").touch()
        if "--control" not in sys.argv:
            (shared / "tree").rename(shared / "renamed")
            (shared / "renamed").rename(shared / "tree")

    assert run_as_user(USER_ID, replace_directory) is None
    arguments = ["import", "-q", "--resume", "--data-directory", deployment.data_directory, source, "/shared/tree"]
    result = deployment.run_cli(*arguments, check=False)
    names = os.listdir(shared / "tree/private")
    check_condition(result.returncode == 1 and not names,
                    f"the resume exits with {result.returncode}, and the user's directory has {names}")
    if "--control" not in sys.argv and not names:
        (shared / "tree/private").rmdir()
        deployment.run_cli(*arguments, check=False)
        check_condition((shared / "tree/private").stat().st_uid == 0
                        and (shared / "tree/private/secret").read_bytes() == b"secret",
                        "the resume does not complete the tree after the removal that its error advises")


run_reproduction(run_steps)
