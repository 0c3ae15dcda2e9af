"""With a lease of 100 ms and a round trip of about 30 ms between servers, renames never finish.

1. Start 3 servers with lease_ms = 100, the documented minimum, behind a proxy. Make 36 directories with 16 fragments.
2. At round trips of 26 to 34 ms, six sessions each create, rename, link and unlink their own names, one call at a time.

Expected: every call finishes within its timeout of 20 s. There is no fault, and no two sessions share a name.
With --control, the lease is the default 1,500 ms.
"""
import asyncio
import contextlib
import functools
import itertools
import logging
import multiprocessing
import random
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BASE_PORT, capture_result, check_condition, run_reproduction, start_process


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


def run_calls(deployment, source, destination, prefix):
    """Makes calls for 4 s. Returns a description of the first one that fails, or None."""
    with deployment.open_client(1000, 1000, timeout=20) as client:
        end_time = time.monotonic() + 4
        for index in itertools.count():
            old, new = (source, f"{prefix}-old{index}"), (destination, f"{prefix}-new{index}")
            for name, *arguments in (("create", old), ("rename", old, new), ("link", new, old), ("unlink", old),
                                     ("unlink", new), ("mkdir", old), ("rename", old, new)):
                result = capture_result(getattr(client, name), *arguments)
                if isinstance(result, str):
                    return f"{name}: {result}"
                if time.monotonic() > end_time:
                    return None


def call_over_slow_links(deployment):
    deployment.initialize_cluster()
    set_lease(deployment, 1500 if "--control" in sys.argv else 100)
    delay_s = multiprocessing.RawValue("d", 0)
    route_peers_through_proxy(deployment, lambda label: delay_s.value)
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client() as client:
        directories = [client.mkdir(f"/{index}", 0o777, fragment_count=16) for index in range(36)]
    deadline = time.monotonic() + 75
    for round_index, (round_trip_ms, sessions_per_pair) in enumerate(
            itertools.cycle(itertools.product((28, 31, 26, 29, 34), (3, 2)))):
        random.shuffle(directories)
        delay_s.value = round_trip_ms / 2000
        with ThreadPoolExecutor(6) as pool:
            futures = [pool.submit(run_calls, deployment, *directories[index // sessions_per_pair * 2:][:2],
                                   f"{round_index}-{index}") for index in range(6)]
            failures = [future.result() for future in futures if future.result()]
        check_condition(not failures, f"round trip {round_trip_ms} ms, {sessions_per_pair} sessions for each pair of "
                                      f"directories: failed calls: {failures}")
        if failures or time.monotonic() > deadline:
            break


run_reproduction(call_over_slow_links)
