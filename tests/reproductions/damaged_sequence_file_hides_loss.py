"""A SEQUENCE file with a wrong checksum counts as 0, so a sole copy silently loses synced changes.

1. Start one server (failure tolerance 0), and create 200 files. Each create is acknowledged. Kill the server.
2. Damage its disk: flip one bit of journal/SEQUENCE, and zero the journal from the batch of the 101st create on.
3. Start the server.

Expected: the server refuses to start, or has all 200 files.
With --control, SEQUENCE stays intact.
"""
import signal
import sys

from harness import capture_result, check_condition, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
BLOCK_BYTES = 4096


def find_journal_ends(journal_path):
    """Returns the offset of the first unwritten block of each segment."""
    return {path: -(-len(path.read_bytes().rstrip(b"\0")) // BLOCK_BYTES) * BLOCK_BYTES
            for path in journal_path.glob("*.segment")}


def damage_sequence_file(deployment):
    deployment.start_cluster(1)
    data_path = deployment.server_directories[0] / "data"
    paths = [f"/acknowledged-{index:03}" for index in range(200)]
    client = deployment.open_client()
    for path in paths[:100]:
        client.create(path)
    journal_ends = find_journal_ends(data_path / "journal")
    for path in paths[100:]:
        client.create(path)
    deployment.stop_servers(signal_number=signal.SIGKILL)
    for path, end in find_journal_ends(data_path / "journal").items():
        start = journal_ends.get(path, BLOCK_BYTES)
        with open(path, "r+b") as file:
            file.seek(start)
            file.write(bytes(end - start))
    if not IS_CONTROL:
        sequence_path = data_path / "journal/SEQUENCE"
        contents = sequence_path.read_bytes()
        sequence_path.write_bytes(bytes([contents[0] ^ 1]) + contents[1:])
    deployment.start_servers()
    wait_until(lambda: deployment.list_server_exits() or deployment.is_serving(), 15)
    if exits := deployment.list_server_exits():
        return print("the server refused to start:", exits)
    with deployment.open_client(timeout=10) as new_client:
        missing_count = sum(capture_result(new_client.stat, path) == "ENOENT" for path in paths)
    log_text = (deployment.server_directories[0] / "server.log").read_text()
    print("scrub:", deployment.run_cli("scrub", check=False).stdout.strip())
    check_condition(not missing_count, f"{missing_count} of {len(paths)} acknowledged files give ENOENT; "
                                       f"the log mentions damage: {'damage' in log_text}")


run_reproduction(damage_sequence_file)
