"""A call reaches an inode that its path never named, because it joins another call's earlier lookup.

A path P leads through 8 symlinks to /links/current, which points to /release. /staging holds a rejected tree.
1. One session has a round trip of 100 ms. Its thread Y starts stat(P/e/f).
2. Its thread X starts stat(/staging/e/f), which waits at `e`, because the leader of e's shard is paused.
3. Another client replaces /staging by /approved, and after that points /links/current to /staging.

Expected: Y resolves to the tree of /release or of /approved. The rejected tree was never beneath P.
With --control, X uses a session of its own. With --unlink, Y unlinks P/e/f/x, and X lists /staging/e/f.
"""
import asyncio
import contextlib
import functools
import json
import logging
import os
import re
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BASE_PORT, check_condition, fieldlock, run_reproduction, start_process

SYMLINK_COUNT = 8
IS_UNLINK = "--unlink" in sys.argv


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


def set_lease(deployment, lease_ms):
    for directory in deployment.server_directories:
        path = directory / "server.toml"
        path.write_text(re.sub(r"(?m)^lease_ms = .*", f"lease_ms = {lease_ms}", path.read_text()))


def find_server(deployment, path):
    """Returns the id of the server that leads the shard of the inode at path."""
    return json.loads(deployment.run_cli("locate", "--json", "--uid", 0, path).stdout)["server"]


def make_directory(deployment, client, path, server_id):
    """Creates a directory whose shard is led by server_id."""
    while client.mkdir(path, fragment_count=1) and find_server(deployment, path) != server_id:
        client.rmdir(path)


def resolve_during_publication(deployment):
    deployment.initialize_cluster()
    set_lease(deployment, 6000)  # The election after the pause then takes 1.5 s.
    deployment.start_servers()
    deployment.wait_for_cluster()
    time.sleep(3)
    live_id = find_server(deployment, "/")
    paused_id = (live_id + 1) % 3
    start_proxy({BASE_PORT + 9: (BASE_PORT + 3 * live_id, "up", "down")}, lambda label: 0.05)
    for name, port in (("slow.toml", BASE_PORT + 9), ("direct.toml", BASE_PORT + 3 * live_id)):
        shutil.copy(deployment.config_path, deployment.root / name)
        replace_addresses(deployment.root / name, "servers",
                          [port if index == live_id else BASE_PORT + 10 for index in range(3)])
    # The paused server must hold no grants.
    os.environ["FIELDLOCK_CONFIG"] = str(deployment.root / "direct.toml")

    def open_session(name):
        client = fieldlock.Client(str(deployment.root / name), uid=0, gid=0)
        client.stat("/")
        return client

    labels = {}
    with open_session("direct.toml") as client:
        make_directory(deployment, client, "/links", live_id)
        for name, label in (("release", "released"), ("staging", "rejected"), ("approved", "approved")):
            make_directory(deployment, client, f"/{name}", live_id)
            make_directory(deployment, client, f"/{name}/e", paused_id if label == "rejected" else live_id)
            labels[client.mkdir(f"/{name}/e/f")] = label
            client.create(f"/{name}/e/f/x")
        for index in range(SYMLINK_COUNT):
            client.symlink(f"l{index + 1}" if index + 1 < SYMLINK_COUNT else "current", f"/links/l{index}")
        client.symlink("/release", "/links/current")
        client.symlink("/staging", "/links/next")
    time.sleep(7)
    publisher, session_y = open_session("direct.toml"), open_session("slow.toml")
    session_x = open_session("slow.toml") if "--control" in sys.argv else session_y
    deployment.server_processes[paused_id].send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    with ThreadPoolExecutor() as pool:
        result_y = pool.submit(*((session_y.unlink, "/links/l0/e/f/x") if IS_UNLINK
                                 else (session_y.stat, "/links/l0/e/f")))
        time.sleep(0.02)
        pool.submit(session_x.listdir if IS_UNLINK else session_x.stat, "/staging/e/f")
        time.sleep(0.12)
        publisher.rename("/staging", "/rejected")
        publisher.rename("/approved", "/staging")
        publisher.rename("/links/next", "/links/current")
        print(f"published after {time.monotonic() - start_time:.2f} s")
    result = result_y.result()
    label = labels[next(inode for inode in labels if not publisher.listdir(inode)) if IS_UNLINK else result.st_ino]
    check_condition(label != "rejected", f"Y's {'unlink' if IS_UNLINK else 'stat'} resolved to the {label} tree")


run_reproduction(resolve_during_publication)
