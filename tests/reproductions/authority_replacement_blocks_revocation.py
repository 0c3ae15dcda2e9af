"""After the manual's replacement of the authority, the admin's certificate in use cannot be listed or revoked.

Steps: replace the authority as security.md says: stop the cluster, run `init` in another directory, and copy each `tls`
table over. Start it. Replace the admin's certificate as that page says: issue one, move it over client.toml, and revoke
the old one.
Expected: `certificate list` shows that certificate, `revoke` succeeds, and its holder gets EACCES.
With --control, the files in certificates/ are copied too, which the manual does not say.
"""
import shutil
import sys

from harness import check_condition, run_reproduction


def replace_authority(deployment):
    directory, other_directory = deployment.cluster_directory, deployment.root / "other"
    deployment.start_cluster()
    deployment.stop_servers()
    deployment.run_cli("cluster", "init", "--directory", other_directory, "--hosts", "127.0.0.1,127.0.0.1,127.0.0.1")
    for source_path in other_directory.rglob("*.toml"):
        path = directory / source_path.relative_to(other_directory)
        path.write_text(path.read_text().partition("[tls]")[0] + "[tls]" + source_path.read_text().split("[tls]")[1])
    if "--control" in sys.argv:
        shutil.copytree(other_directory / "certificates", directory / "certificates", dirs_exist_ok=True)
    deployment.start_servers()
    deployment.wait_for_cluster()

    rows = deployment.run_cli("certificate", "list", "--directory", other_directory).stdout.splitlines()
    serial = next(row.split()[0] for row in rows if " admin " in row)
    listing = deployment.run_cli("certificate", "list", "--directory", directory).stdout
    check_condition(serial in listing, f"the list {'has' if serial in listing else 'lacks'} the admin's certificate")
    old_path, new_path = shutil.copy(deployment.config_path, deployment.root / "old.toml"), deployment.root / "new.toml"
    deployment.run_cli("certificate", "issue", "--directory", directory, "--role", "admin", "--name", "second",
                       "--output", new_path)
    new_path.rename(deployment.config_path)
    result = deployment.run_cli("certificate", "revoke", "--directory", directory, serial, check=False)
    is_accepted = deployment.run_cli("stat", "--config", old_path, "/", check=False).returncode == 0
    check_condition(not is_accepted, f"revoke printed {result.stdout.strip()!r}; is_accepted={is_accepted}")


run_reproduction(replace_authority)
