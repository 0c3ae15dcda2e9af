"""Takes a file's write lease from a paused mount that has unpublished writes.

Random faults do not reach this: any open of the file publishes those writes first.
"""
import contextlib
import math
import os
import time

from deployment import pause_process
from history import Fault
from workload import MAX_OFFSET, RecordedFile


def run_takeover(deployment, workers, index, generator):
    """Records the operations in workers, one for each mount. Returns the fault, and whether a paused write was kept."""
    name = f"{'log' if index % 2 else 'data'}-takeover-{index}"
    flags = os.O_WRONLY | os.O_APPEND * name.startswith("log")
    holder, successor = generator.sample(workers, 2)
    start_time = time.monotonic()
    paused_writes = []
    with contextlib.suppress(OSError):
        holder.replace_file(name)
        with RecordedFile(successor, name, flags) as successor_file, RecordedFile(holder, name, flags) as holder_file:
            holder_file.write_cells(min_offset=2 * MAX_OFFSET)
            paused_writes = list(holder_file.unsynced_writes)
            with pause_process(deployment.mount_processes[holder.mount].pid):
                successor_file.write_cells()
                if generator.random() < 0.5:
                    successor_file.sync(os.fsync)
            if generator.random() < 0.5:
                holder_file.write_cells()
    for worker in workers:
        with contextlib.suppress(OSError):
            worker.read_file(name)
    is_kept = any(write.durable_time < math.inf for write in paused_writes)
    return Fault("pause_mount", holder.mount, start_time, time.monotonic()), is_kept
