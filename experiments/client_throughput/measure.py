"""Measures creates/s and stats/s of one Python thread. main.cc makes the same calls from C++."""

import functools
import sys
import time
import uuid
from collections.abc import Callable, Sequence

import fieldlock

BatchCall = Callable[[list[str]], Sequence[object]]

BLOCKING_FILE_COUNT = 2000
BATCH_FILE_COUNT = 50_000
CACHED_STAT_COUNT = 500_000


def print_rate(label: str, run_calls: BatchCall, paths: list[str]) -> None:
    start_time = time.perf_counter()
    results = run_calls(paths)
    rate = len(paths) / (time.perf_counter() - start_time)
    for result in results:
        if isinstance(result, OSError):
            raise result
    print(f"{label}: {rate:.0f}/s")


def call_each(call: Callable[[str], object], paths: list[str]) -> list[object]:
    return [call(path) for path in paths]


def measure_rates(config_path: str, is_batch: bool) -> None:
    directory = f"/{uuid.uuid4().hex[:16]}"
    paths = [f"{directory}/{index}" for index in range(BATCH_FILE_COUNT if is_batch else BLOCKING_FILE_COUNT)]
    label = "batch" if is_batch else "blocking"
    with fieldlock.Client(config_path, uid=0, gid=0) as client:
        client.mkdir(directory)
        create: BatchCall = client.create_many
        stat: BatchCall = client.stat_many
        if not is_batch:
            create = functools.partial(call_each, client.create)
            stat = functools.partial(call_each, client.stat)
        print_rate(f"{label} create", create, paths)
        print_rate(f"{label} uncached stat", stat, paths)
        # A busy server grants only popular names, so one name is read repeatedly.
        print_rate(f"{label} cached stat", stat, paths[:1] * CACHED_STAT_COUNT)


if __name__ == "__main__":
    measure_rates(sys.argv[1], is_batch=False)
    measure_rates(sys.argv[1], is_batch=True)
