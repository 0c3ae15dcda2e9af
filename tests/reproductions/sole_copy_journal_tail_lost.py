"""With one server, damage to the journal's last batch after a power loss is not detected.

1. Start one server whose data/ is on an ext4 loop device. Create 20 files; each create is acknowledged.
2. Power loss: pause the server, and copy the device's image, which lacks what is only in the page cache.
3. Mount the copy, flip one bit in the journal batch of the last create, and start the server on it.

Expected: the server refuses to start, or has all 20 files.
With --control, the file system is synced before step 2, as after some seconds. With --no-damage, no bit is flipped.
"""
import signal
import subprocess
import sys
import time

from harness import capture_result, check_condition, run_reproduction, wait_until

FILE_COUNT = 20


def damage_journal_tail(deployment):
    deployment.initialize_cluster(1)
    data_path = deployment.server_directories[0] / "data"
    data_path.mkdir(exist_ok=True)
    image_path, copy_path = deployment.root / "disk.img", deployment.root / "copy.img"
    subprocess.run(["truncate", "-s", "2G", image_path], check=True)
    subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, data_path], check=True)
    deployment.start_servers()
    deployment.wait_for_cluster()
    time.sleep(3)
    subprocess.run(["sync", "-f", data_path], check=True)
    paths = [f"/acknowledged-{index:03}" for index in range(FILE_COUNT)]
    client = deployment.open_client()
    for path in paths:
        client.create(path)
    deployment.server_processes[0].send_signal(signal.SIGSTOP)
    if "--control" in sys.argv:
        subprocess.run(["sync", "-f", data_path], check=True)
    subprocess.run(["cp", "--sparse=always", image_path, copy_path], check=True)
    deployment.stop_servers(signal_number=signal.SIGKILL)
    subprocess.run(["umount", data_path], check=True)
    subprocess.run(["mount", "-o", "loop", copy_path, data_path], check=True)
    for segment_path in sorted((data_path / "journal").glob("*.segment")):
        contents = segment_path.read_bytes()
        offset = contents.find(paths[-1][1:].encode())
        if offset >= 0 and "--no-damage" not in sys.argv:
            # Later batches would reveal the damage, so the trigger includes them.
            with open(segment_path, "r+b") as file:
                for block_offset in range(offset // 4096 * 4096, len(contents), 4096):
                    if any(contents[block_offset:block_offset + 48]):
                        file.seek(block_offset)
                        file.write(bytes([contents[block_offset] ^ 1]))
                        print(f"flipped a bit at offset {block_offset} of {segment_path.name}")
    deployment.start_servers()
    wait_until(lambda: deployment.list_server_exits() or deployment.is_serving(), 15)
    if exits := deployment.list_server_exits():
        return print("the server refused to start:", exits)
    with deployment.open_client(timeout=10) as client:
        missing_paths = [path for path in paths if capture_result(client.stat, path) == "ENOENT"]
    log_text = (deployment.server_directories[0] / "server.log").read_text()
    check_condition(not missing_paths, f"acknowledged files that give ENOENT: {missing_paths}; "
                                       f"the log mentions damage: {'damage' in log_text}")


run_reproduction(damage_journal_tail)
