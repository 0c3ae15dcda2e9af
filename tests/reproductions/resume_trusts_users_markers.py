"""`import --resume` acts on markers that another user has made, and copies private contents into that user's directory.

Steps: root imports the metadata of a tree into a sticky directory that all users can write. The tree's root has mode
777, and a private directory. A user renames that, makes an own one with its name, and makes the import's state
directory with a marker for it. Root adds the contents with --resume.
Expected: the resume fails, and creates nothing in the user's directory. --control omits the marker.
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
    shared.chmod(0o1777)
    deployment.run_cli("import", "-q", source, "/shared/tree")
    state_path = shared / find_state_name(deployment, mount_path, "tree")
    name_hash = find_state_name(deployment, mount_path, "private").rpartition("-")[2]

    def replace_directory():
        (shared / "tree/private").rename(shared / "tree/moved")
        (shared / "tree/private").mkdir(mode=0o700)
        if "--control" not in sys.argv:
            state_path.mkdir(mode=0o700)
            (state_path / f"{(shared / 'tree').stat().st_ino}-{name_hash}.all").touch()

    assert run_as_user(USER_ID, replace_directory) is None
    result = deployment.run_cli("import", "-q", "--resume", "--data-directory", deployment.data_directory, source,
                                "/shared/tree", check=False)
    names = os.listdir(shared / "tree/private")
    check_condition(result.returncode == 1 and not names,
                    f"the resume exits with {result.returncode}, and the user's directory has {names}")


run_reproduction(run_steps)
