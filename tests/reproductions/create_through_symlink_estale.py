"""`echo x >> symlink` fails with ESTALE on an idle cluster if another mount made the symlink and its target.

Steps: mount A creates one file in each of the directories work and results. Mount B creates results/N and the symlink
work/N -> ../results/N. Mount A opens work/N with O_WRONLY | O_CREAT | O_APPEND. No two calls overlap.
Expected: each open succeeds, as on a local file system.
--control: mount A does not create a file in results first.
"""
import sys

from harness import capture_result, check_condition, run_reproduction

IS_CONTROL = "--control" in sys.argv
ROUND_COUNT = 10


def append_line(path):
    with open(path, "a") as file:
        file.write("second\n")
    return "ok"


def append_through_symlinks(deployment):
    deployment.start_cluster()
    mount_a, mount_b = deployment.start_mount("a"), deployment.start_mount("b")
    (mount_b / "work").mkdir()
    (mount_b / "results").mkdir()
    results = []
    for index in range(ROUND_COUNT):
        (mount_a / f"work/other-{index}").write_text("x")
        if not IS_CONTROL:
            (mount_a / f"results/other-{index}").write_text("x")
        (mount_b / f"results/{index}").write_text("first\n")
        (mount_b / f"work/{index}").symlink_to(f"../results/{index}")
        results.append(capture_result(append_line, mount_a / f"work/{index}"))
    check_condition(set(results) == {"ok"}, f"open(O_CREAT) through a symlink returned {results}")


run_reproduction(append_through_symlinks)
