"""A session stays on a server that can receive from its peers but not send, long after the election.

1. Start 3 servers behind a proxy. Three sessions start on server 2, and one on server 0.
2. Hold back all bytes from server 2 to its peers. Each session creates a file in each of 64 directories.

Expected: the sessions of server 2 finish at most 0.75 leases after the session of server 0, which waits for the
election. With --control, server 2 is killed instead.
"""
import asyncio
import contextlib
import functools
import logging
import multiprocessing
import os
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (BASE_PORT, capture_result, check_condition, count_successes, measure_duration_s, run_reproduction,
                     start_process)

LEASE_S = int(os.environ.get("LEASE_MS", "1500")) / 1000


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


def open_session_on(deployment, server_id):
    """Opens sessions until one has its connection to server_id."""
    def list_peer_ports():
        inodes = {capture_result(os.readlink, f"/proc/self/fd/{name}") for name in os.listdir("/proc/self/fd")}
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        return {(row[9], int(row[2].split(":")[1], 16)) for row in rows if f"socket:[{row[9]}]" in inodes}

    while True:
        old_ports, client = list_peer_ports(), deployment.open_client()
        client.stat("/")
        if {port for _, port in list_peer_ports() - old_ports} == {BASE_PORT + 3 * server_id}:
            return client
        client.close()


def mute_server(deployment):
    deployment.initialize_cluster()
    set_lease(deployment, int(LEASE_S * 1000))
    is_muted = multiprocessing.RawValue("b", 0)
    route_peers_through_proxy(deployment, lambda label: -1 if is_muted.value and label[0] == 2 else 0)
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        directories = client.mkdir_many(f"/d{index}" for index in range(64))
    time.sleep(LEASE_S + 1)
    clients = [open_session_on(deployment, server_id) for server_id in (0, 2, 2, 2)]
    if "--control" in sys.argv:
        deployment.stop_servers(2, signal_number=signal.SIGKILL)
    else:
        is_muted.value = 1

    def create_files(index):
        assert count_successes(clients[index].create_many((inode, f"f{index}") for inode in directories)) == 64

    with ThreadPoolExecutor(4) as pool:
        durations_s = list(pool.map(functools.partial(measure_duration_s, create_files), range(4)))
    check_condition(max(durations_s[1:]) < durations_s[0] + 0.75 * LEASE_S,
                    f"the session of server 0 took {durations_s[0]:.2f} s, and those of server 2 "
                    + ", ".join(f"{duration_s:.2f} s" for duration_s in durations_s[1:]))


run_reproduction(mute_server)
