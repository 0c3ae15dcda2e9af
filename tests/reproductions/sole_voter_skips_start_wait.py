"""A server that restarts as a sole voter breaks the promise that it made in the joint phase.

1. Start 3 servers with failure tolerance 0, 36 shards and a lease of 6 s. `drain 2` moves some shards from 1 to 0.
2. The disk of server 0 stalls while it syncs the membership file of the retiring phase (the .cc file). Server 0 is also
   paused for 3 s, so server 1 is elected again in those shards, with the vote of server 0.
3. Cut the links of server 0, kill it, and start it at once. Create a file in each directory through it.
4. When a create is acknowledged, list its directory through server 1.

Expected: each listing fails or has the file.
With --control, server 0 starts 2 s later, which is what its start wait would do.
"""
import asyncio
import contextlib
import functools
import json
import logging
import multiprocessing
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (BASE_PORT, CLI, SCRIPT_PATH, capture_result, check_condition, fieldlock, run_reproduction,
                     start_process, wait_until)


def start_proxy(routes, get_delay_s):
    """Forks a TCP proxy. routes maps a listening port to (target port, label of each direction). Bytes of a direction
    are delayed by get_delay_s(label) seconds; a negative value holds them back."""
    async def copy_stream(reader, writer, label):
        loop, queue = asyncio.get_running_loop(), asyncio.Queue()

        async def write_queued():
            while item := await queue.get():
                await asyncio.sleep(item[0] - loop.time())
                while get_delay_s(label) < 0:
                    await asyncio.sleep(0.02)
                writer.write(item[1])
            writer.close()

        task = asyncio.create_task(write_queued())
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                queue.put_nowait((loop.time() + get_delay_s(label), data))
        queue.put_nowait(None)
        await task

    async def handle_connection(route, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", route[0])
            await asyncio.gather(copy_stream(reader, target_writer, route[1]),
                                 copy_stream(target_reader, writer, route[2]))

    async def serve_routes():
        logging.disable()
        servers = [await asyncio.start_server(functools.partial(handle_connection, route), "127.0.0.1", port)
                   for port, route in routes.items()]
        await asyncio.gather(*(server.serve_forever() for server in servers))

    start_process(lambda: asyncio.run(serve_routes()))


def replace_addresses(path, key, ports):
    addresses = ", ".join(f'"127.0.0.1:{port}"' for port in ports)
    path.write_text(re.sub(rf"(?ms)^{key} = \[.*?\]", f"{key} = [{addresses}]", path.read_text()))


def route_peers_through_proxy(deployment, get_delay_s):
    """The label of a direction is (sending server, receiving server)."""
    routes, count = {}, len(deployment.server_directories)
    for source, directory in enumerate(deployment.server_directories):
        ports = [BASE_PORT + 3 * count + source * count + target for target in range(count)]
        routes.update({port: (BASE_PORT + 3 * target + 1, (source, target), (target, source))
                       for target, port in enumerate(ports)})
        replace_addresses(directory / "server.toml", "peer_addresses", ports)
    start_proxy(routes, get_delay_s)


def set_lease(deployment, lease_ms):
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text(re.sub(r"(?m)^lease_ms = .*", f"lease_ms = {lease_ms}", path.read_text()))


def find_server(deployment, path):
    """Returns the id of the server that leads the shard of the inode at path."""
    return json.loads(deployment.run_cli("locate", "--json", "--uid", 0, path).stdout)["server"]


def open_pinned_session(deployment, server_id, timeout):
    path = Path(shutil.copy(deployment.config_path, deployment.root / f"server-{server_id}-only.toml"))
    replace_addresses(path, "servers", [BASE_PORT + (3 * index if index == server_id else 20) for index in range(3)])
    return fieldlock.Client(str(path), uid=0, gid=0, timeout=timeout)


def restart_after_joint_phase(deployment):
    library_path, directory = deployment.root / "stall.so", deployment.cluster_directory
    subprocess.run(["clang++-19", "-std=c++23", "-O1", "-shared", "-fPIC", SCRIPT_PATH.with_suffix(".cc"), "-o",
                    library_path], check=True)
    deployment.server_directories = [directory / f"server-{index}" for index in range(3)]
    deployment.run_cli("cluster", "init", "--directory", directory, "--hosts", "127.0.0.1,127.0.0.1,127.0.0.1",
                       "--base-port", BASE_PORT, "--failure-tolerance", 0, "--shards", 36)
    for path in directory.glob("server-*/server.toml"):
        path.write_text("realtime_threads = false\n" + re.sub(r"(?m)^realtime_threads .*\n", "", path.read_text()))
    set_lease(deployment, 6000)
    is_cut = multiprocessing.RawValue("b", 0)
    route_peers_through_proxy(deployment, lambda label: -1 if is_cut.value and 0 in label else 0)
    os.environ.update(LD_PRELOAD=str(library_path), STALL_DIRECTORY=str(deployment.server_directories[0]))
    deployment.start_servers(0)
    del os.environ["LD_PRELOAD"]
    deployment.start_servers(1, 2)
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        inodes = {f"/d{index}": client.mkdir(f"/d{index}") for index in range(48)}
    inodes = {path: inode for path, inode in inodes.items() if find_server(deployment, path) == 1}
    drain = subprocess.Popen([CLI, "cluster", "drain", "--directory", directory, "2"], stdout=subprocess.DEVNULL)
    log_path = deployment.server_directories[0] / "server.log"
    assert wait_until(lambda: "learned membership version 2" in log_path.read_text(), 30)
    time.sleep(3)
    drain.kill()
    (deployment.server_directories[0] / "stall").touch()
    moved_inodes = [inode for path, inode in inodes.items() if find_server(deployment, path) == 0]
    assert wait_until(lambda: "learned membership version 3" in log_path.read_text(), 30)
    time.sleep(0.5)
    deployment.server_processes[0].send_signal(signal.SIGSTOP)
    time.sleep(3)
    deployment.server_processes[0].send_signal(signal.SIGCONT)
    reader = open_pinned_session(deployment, 1, 10)
    for inode in moved_inodes:
        reader.listdir(inode)
    print(deployment.run_cli("cluster", "status", check=False).stdout)
    is_cut.value = 1
    cut_time = time.monotonic()
    deployment.stop_servers(0, signal_number=signal.SIGKILL)
    time.sleep(2 if "--control" in sys.argv else 0)
    deployment.start_servers(0)
    wait_until(lambda: not isinstance(capture_result(socket.create_connection, ("127.0.0.1", BASE_PORT)), str), 10)
    writer = open_pinned_session(deployment, 0, 5)

    def create_and_list(inode):
        if isinstance(capture_result(writer.create, (inode, "file")), str):
            return "not created"
        print(f"acknowledged {time.monotonic() - cut_time:.2f} s after the cut")
        return str(capture_result(reader.with_timeout(2).listdir, inode))

    with ThreadPoolExecutor(len(moved_inodes)) as pool:
        outcomes = Counter(pool.map(create_and_list, moved_inodes))
    check_condition(not outcomes["[]"], f"listings after an acknowledged create: {dict(outcomes)}")


run_reproduction(restart_after_joint_phase)
