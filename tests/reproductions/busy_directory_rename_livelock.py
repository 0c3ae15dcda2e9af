"""The rename of a directory in which a client keeps creating files never finishes, if its locks take over 0.5 s.

1. Start 3 servers behind a proxy. Make /source/busy, and a destination whose 20 ancestors are on different shards.
2. One session creates files in "busy" by handle, one at a time.
3. At round trips of 60 to 100 ms between servers, another session moves "busy" to the destination and back.

Expected: each rename finishes within its timeout of 20 s. There is no fault, and only one rename at a time.
With --control, the files are created in another directory.
"""
import asyncio
import contextlib
import functools
import itertools
import logging
import multiprocessing
import re
import sys
import time
import urllib.request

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


def make_destination(client, depth):
    directory, shards = client.mkdir("/top"), set()
    for _ in range(depth):
        children = (client.mkdir((directory, f"d{index}")) for index in itertools.count())
        directory = next(child for child in children if child >> 52 not in shards)
        shards.add(directory >> 52)
    return directory


def create_files(deployment, directory):
    with deployment.open_client() as client:
        for index in itertools.count():
            capture_result(client.create, (directory, f"f{index}"))
            time.sleep(0.01)


def count_events(name):
    texts = (urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 3 * server + 2}/metrics").read().decode()
             for server in range(3))
    return sum(int(count) for text in texts for count in re.findall(rf'event="{name}"}} (\d+)', text))


def rename_busy_directory(deployment):
    deployment.initialize_cluster(session_loops=1, shard_loops=1)
    delay_s = multiprocessing.RawValue("d", 0)
    route_peers_through_proxy(deployment, lambda label: delay_s.value)
    deployment.start_servers()
    deployment.wait_for_cluster()
    with deployment.open_client(timeout=20) as client:
        parents = [client.mkdir("/source"), make_destination(client, 20)]
        busy, other = client.mkdir("/source/busy"), client.mkdir("/other")
        start_process(create_files, deployment, other if "--control" in sys.argv else busy)
        for round_trip_ms in (60, 80, 100, 70, 90):
            delay_s.value = round_trip_ms / 2000
            for _ in range(6):
                start_time = time.monotonic()
                error = capture_result(client.rename, (parents[0], "busy"), (parents[1], "busy"))
                check_condition(error is None, f"at a round trip of {round_trip_ms} ms, the rename returned "
                                               f"{error or 'ok'} after {time.monotonic() - start_time:.1f} s")
                if error:
                    print("report.moves_suspended:", count_events("report.moves_suspended"))
                    return
                parents.reverse()


run_reproduction(rename_busy_directory)
