"""A run with --fill."""

import time

from .cluster import Cluster
from .workspace import Workspace

FILES_PER_DIRECTORY = 1000
WRITERS_PER_SERVER = 64


def fill_cluster(workspace: Workspace, cluster: Cluster) -> None:
    series, options = workspace.series, workspace.options
    generator_index = series.generator_index
    generator_count = len(series.generators)
    command = ["fieldlock-fill", "--config", cluster.client_config_path, "--root", "/fill-" + options.name]
    command += ["--directories", -(-options.fill // FILES_PER_DIRECTORY), "--files-per-directory", FILES_PER_DIRECTORY]
    command += ["--io-threads", options.io_threads] if options.io_threads else []
    start_time = time.monotonic()
    if generator_index is not None:
        flags = ["--process-count", generator_count, "--process-index", generator_index]
        flags += ["--writers", max(WRITERS_PER_SERVER * len(series.servers) // generator_count, 1)]
        workspace.run_process([*command, "create", *flags])
    cluster.barrier.broadcast_value()
    seconds = time.monotonic() - start_time
    text = workspace.run_process([*command, "verify", "--duration", 1]) if generator_index == 0 else ""
    texts = cluster.barrier.gather_values(text)
    store_sizes = cluster.barrier.gather_values(cluster.read_metrics().get("fieldlock_store_size_bytes", 0))
    if series.index == 0:
        print(
            f"{options.name}: {seconds:.1f} s, largest store {max(store_sizes) / 1e6:.0f} MB; "
            f"{'; '.join(''.join(texts).splitlines())}",
            flush=True,
        )
