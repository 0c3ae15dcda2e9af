"""A run with --echo."""

import time

from .barrier import Barrier
from .cluster import get_client_port
from .workspace import Workspace

ECHO_CALLS_PER_FILE = 4.2
ECHO_CONNECTION_COUNT = 2000
MAX_NETWORK_TAIL_MS = 25.0


def measure_network_tail_ms(workspace: Workspace, barrier: Barrier) -> float:
    series, options = workspace.series, workspace.options
    addresses = [f"{host}:{get_client_port(series, index)}" for index, host in enumerate(series.servers)]
    generator_index = series.generator_index
    if series.index < len(addresses):
        flags = ["--address", addresses[series.index], "--duration", 1e6]
        workspace.start_process("echo", ["fieldlock-echo", "serve", *flags])
        time.sleep(0.5)
    barrier.broadcast_value()
    text = ""
    if generator_index is not None:
        count = len(series.generators)
        flags = ["--connections", len(range(generator_index, ECHO_CONNECTION_COUNT, count))]
        flags += ["--rate", options.rate * ECHO_CALLS_PER_FILE / count, "--duration", options.echo]
        text = workspace.run_process(["fieldlock-echo", "load", *flags, *addresses])
    if outputs := barrier.gather_values(text)[len(addresses):][:len(series.generators)]:
        paths = [workspace.directory / f"echo-{index}" for index in range(len(outputs))]
        for path, output in zip(paths, outputs):
            path.write_text(output)
        text = workspace.run_process(["fieldlock-echo", "report", *paths])
        workspace.get_output_path("txt").write_text(text)
        print(f"{options.name}: {'; '.join(text.splitlines())}", flush=True)
    return min(float(barrier.broadcast_value(text).split()[-1]), MAX_NETWORK_TAIL_MS)
