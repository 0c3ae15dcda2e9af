"""Tree commands read and delete files below a directory that the user may not search.

Steps: root owns /top with mode 744. Below it are /top/shared with mode 777, and a file. With a compute-node
certificate, as uid 1000: try to unlink the file, then run `ls -R /top` and `rm -r /top`. With --control, /top has mode
700.
Expected: as for unlink and for GNU ls and rm, the file is unreachable: it is not shown, and it still exists.
"""
import sys

from harness import check_condition, run_reproduction


def run_tree_commands(deployment):
    deployment.start_cluster()
    config_path = deployment.root / "node.toml"
    deployment.run_cli("certificate", "issue", "--directory", deployment.cluster_directory, "--role", "compute-node",
                       "--name", "node", "--output", config_path)
    client = deployment.open_client()
    client.mkdir("/top", 0o700 if "--control" in sys.argv else 0o744)
    client.mkdir("/top/shared", 0o777)
    client.create("/top/shared/secret", 0o600)

    def run_as_other_user(*arguments):
        return deployment.run_cli(*arguments, "--config", config_path, "--uid", 1000, "--gid", 100, check=False).stdout

    assert "EACCES" in run_as_other_user("unlink", "/top/shared/secret")
    output = run_as_other_user("ls", "-R", "/top")
    check_condition("secret" not in output, f"ls -R printed {output!r}")
    run_as_other_user("rm", "-r", "/top")
    names = client.listdir("/top/shared")
    check_condition(names == ["secret"], f"after rm -r, /top/shared has {names}")


run_reproduction(run_tree_commands)
