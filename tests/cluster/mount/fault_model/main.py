"""Runs file operations on three mounts under faults, and checks every read against a model. Needs root."""
import argparse
import collections
import itertools
import math
import multiprocessing
import pickle
import random
import sys
import time
from pathlib import Path

from deployment import Deployment
from model import list_violations
from takeover import run_takeover
from workload import NAMES, Worker

MOUNT_COUNT = 3
WORKERS_PER_MOUNT = 3
FAULT_KINDS = ["pause_mount", "kill_mount", "kill_server", "pause_mount", "pause_server", "kill_mount", "pause_mount",
               "kill_all_servers"]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=Path, help="the path of fieldlock")
    parser.add_argument("directory", type=Path, help="an empty directory; a failed run leaves history.pickle in it")
    parser.add_argument("--seed", type=int, default=1, help="selects the operations and faults, but not their timing")
    parser.add_argument("--duration", type=float, default=60, help="seconds; the first fifth has no fault")
    parser.add_argument("--takeovers", type=int, default=4,
                        help="write leases that are taken from a paused mount after the random faults")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--lease-ms", type=int, default=1500)
    parser.add_argument("--faults", nargs="*", choices=sorted(set(FAULT_KINDS)), default=FAULT_KINDS)
    return parser.parse_args()


def run_workload(deployment, options):
    """Returns the operations, the faults, and the violations that the model does not cover."""
    directories = [path / "shared" for path in deployment.mount_points]
    workers = [Worker(options.seed, index, index % MOUNT_COUNT, directories[index % MOUNT_COUNT])
               for index in range(MOUNT_COUNT * (WORKERS_PER_MOUNT + 1))]
    auditors, workers = workers[:MOUNT_COUNT], workers[MOUNT_COUNT:]
    directories[0].mkdir()
    for name in NAMES:
        auditors[0].replace_file(name)
    auditors[0].create_mode_file()
    end_time = time.monotonic() + options.duration
    faults = []
    with multiprocessing.Pool(len(workers)) as pool:
        results = [pool.apply_async(worker.run_until, [end_time]) for worker in workers]
        time.sleep(options.duration / 5)
        generator = random.Random(options.seed)
        for kind in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.cycle(options.faults)):
            faults.append(deployment.inject_fault(kind, generator))
            time.sleep(generator.uniform(0.2, 1.5))
        operations = [operation for result in results for operation in result.get(options.duration + 200)]
    # A write whose close failed may still be published between two of these reads, so the comparison repeats.
    different_names = [name for name in NAMES
                       if all(len({auditor.read_file(name) for auditor in auditors}) > 1 for _ in range(3))]
    violations = [f"the mounts disagree about {name} at the end" for name in different_names]
    takeovers = [run_takeover(deployment, auditors, index, generator) for index in range(options.takeovers)]
    if takeovers and all(is_kept for _, is_kept in takeovers):
        violations.append("no takeover met an unpublished write of a paused mount")
    operations += [operation for auditor in auditors for operation in auditor.operations]
    return operations, faults + [fault for fault, _ in takeovers], violations


def main():
    options = parse_options()
    directory = options.directory.resolve()
    deployment = Deployment(options.executable, directory, MOUNT_COUNT)
    try:
        deployment.start(options.base_port, options.lease_ms)
        operations, faults, violations = run_workload(deployment, options)
    finally:
        exit_codes = deployment.stop()
    violations += list_violations(operations, faults)
    violations += [f"a mount exited with {exit_code}" for exit_code in exit_codes if exit_code]
    counts = collections.Counter(operation.error or operation.interface or operation.kind for operation in operations)
    if not any(operation.durable_time < math.inf and operation.name in NAMES and operation.write_id
               for operation in operations):
        violations.append("no write to a shared file succeeded")
    for violation in violations[:10]:
        print(violation)
    print(f"seed {options.seed}: {dict(counts)}, {len(faults)} faults, {len(violations)} violations")
    if violations:
        print(*faults, sep="\n")
        (directory / "history.pickle").write_bytes(pickle.dumps((operations, faults)))
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main())
