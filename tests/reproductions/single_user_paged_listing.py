"""A single user's listing by path gives EACCES if its directory moves out of reach between two pages.

1. A single user lists /public/job, which has 1,500 entries, with Python's scandir and with fieldlock_list.
2. After the first entry, the administrator changes the tree in one of several ways.

Expected: EACCES only if the path denies the user. No listing ends early without an error, or mixes two directories.
"""
import os
import subprocess

from harness import capture_result, check_condition, fieldlock, run_reproduction

ENTRY_COUNT = 1500


def run_scenario(deployment):
    deployment.start_cluster()
    executable_path = deployment.compile_program("fieldlock")
    deployment.use_single_user_certificate(1000)
    config_path = os.environ["FIELDLOCK_CONFIG"]

    def list_with_python(change_tree):
        with fieldlock.Client(config_path) as user:
            entries = user.scandir("/public/job")
            next(entries)
            change_tree()
            return str(capture_result(lambda: 1 + len(list(entries))))

    def list_with_c(change_tree):
        process = subprocess.Popen([executable_path, config_path, "/public/job"], text=True,
                                   stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        process.stdout.readline()
        change_tree()
        return process.communicate("\n")[0]

    with deployment.open_client() as admin:
        for path, mode in (("/public", 0o755), ("/private", 0o700), ("/public/job", 0o755), ("/private/other", 0o755)):
            admin.mkdir(path, mode)
        admin.create_many(f"/public/job/{index}" for index in range(ENTRY_COUNT))

        def exchange_directories():
            admin.rename("/public/job", "/private/other", exchange=True)

        def make_move(destination):
            return lambda: admin.rename("/public/job", destination), lambda: admin.rename(destination, "/public/job")

        def make_chmod(path):
            return lambda: admin.chmod(path, 0o700), lambda: admin.chmod(path, 0o755)

        for name, (change_tree, restore_tree), expected in (
                ("a move within reach", make_move("/public/moved"), str(ENTRY_COUNT)),
                ("a move out of reach", make_move("/private/job"), "ENOENT"),
                ("an exchange", (exchange_directories, exchange_directories), "ESTALE"),
                ("a chmod of the parent", make_chmod("/public"), "EACCES"),
                ("a chmod of the directory", make_chmod("/public/job"), "EACCES")):
            for list_directory in (list_with_python, list_with_c):
                result = list_directory(change_tree)
                restore_tree()
                check_condition(result == expected, f"{list_directory.__name__} after {name}: {result}")


run_reproduction(run_scenario)
