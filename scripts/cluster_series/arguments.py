"""The command line of scripts/measure-cluster."""

import argparse
import shlex
from pathlib import Path


def make_run_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("RUN", add_help=False, allow_abbrev=False)
    parser.epilog = "Other flags go to fieldlock-bench."
    parser.add_argument("name", help="the prefix of the run's output files")
    parser.add_argument("--bin", type=Path, default=Path("build/release/bin"), help="the directory of the executables")
    parser.add_argument("--echo", type=float, metavar="SECONDS", help="only measure the network tail for --rate")
    parser.add_argument("--fill", type=int, metavar="FILES", help="only create and verify that many files")
    parser.add_argument("--reuse-cluster", action="store_true", help="that of the previous run")
    parser.add_argument("--compact", action="store_true", help="first make each server compact its whole store")
    parser.add_argument("--workload", default="workloads/hot-directory.toml")
    parser.add_argument("--duration", type=int, default=60)
    for flag in ("--rate", "--warmup", "--preload", "--sessions", "--io-threads"):
        parser.add_argument(flag, type=int)
    parser.add_argument("--network-tail-ms", type=float, help="default: that of the last echo run for --tail-rate")
    parser.add_argument("--tail-rate", type=int, help="default: --rate")
    parser.add_argument("--init-flag", action="append", default=[], help="such as --init-flag=--failure-tolerance=1")
    parser.add_argument("--server-setting", action="append", default=[], metavar="KEY=VALUE", help="of server.toml")
    parser.add_argument("--environment", action="append", default=[], metavar="NAME=VALUE", help="of all processes")
    parser.add_argument("--mount-count", type=int, default=0, help="mounts on each generator machine")
    parser.add_argument("--aliases", action="store_true", help="start the generator under fieldlock run")
    parser.add_argument("--history", action="store_true", help="check all calls on machine 0 after the series")
    parser.add_argument("--crash-at", type=int, metavar="SECOND", help="signal one server at that second of the window")
    parser.add_argument("--crash-by", default="mutation.executed", metavar="EVENT", help="it counted the most of these")
    parser.add_argument("--crash-signal", choices=("KILL", "STOP"), default="KILL", help="STOP closes no connection")
    parser.add_argument("--pause-at", type=int, metavar="SECOND", help="stop the last generator for --downtime")
    parser.add_argument("--pause-mounts-at", type=int, metavar="SECOND", help="stop 1%% of the mounts for --downtime")
    parser.add_argument("--slow-at", type=int, metavar="SECOND", help="then one server runs a tenth of the time")
    parser.add_argument("--restart-all-at", type=int, metavar="SECOND", help="kill all servers for --downtime")
    parser.add_argument("--wipe-count", type=int, default=0, help="that many of them restart with an empty disk")
    parser.add_argument("--downtime", type=float, default=3, metavar="SECONDS")
    return parser


def find_run_error(series: argparse.Namespace, options: argparse.Namespace, runs: list[argparse.Namespace]) -> str:
    """`runs` are the earlier ones. Returns an empty string for valid options."""
    fault_seconds = [options.pause_at, options.pause_mounts_at]
    fault_seconds += [options.crash_at, options.slow_at, options.restart_all_at]
    has_server_fault = options.crash_at or options.restart_all_at or options.slow_at
    needs_servers = options.echo or options.fill or options.compact or has_server_fault or series.stores
    has_previous_cluster = runs and not runs[-1].echo
    errors = {
        "--duration must be at least 3": options.duration < 3,
        "--echo needs --rate": options.echo and not options.rate,
        "an earlier run has the same name": any(run.name == options.name for run in runs),
        "the second of a fault must be at least 1 and below --duration": any(
            second is not None and not 1 <= second < options.duration for second in fault_seconds
        ),
        "--mount-count needs --stores or --init-flag=--store=URL": options.mount_count
        and not (series.config or series.stores)
        and not any(flag.startswith("--store") for flag in options.init_flag),
        "--aliases and --pause-mounts-at need --mount-count": (options.aliases or options.pause_mounts_at)
        and not options.mount_count,
        "--slow-at excludes --restart-all-at": options.slow_at and options.restart_all_at,
        "--wipe-count needs --restart-all-at": options.wipe_count and not options.restart_all_at,
        "--echo, --fill, --compact, --stores and faults of servers need --servers": series.config and needs_servers,
        "--reuse-cluster needs a previous run with a cluster": options.reuse_cluster and not has_previous_cluster,
        "--reuse-cluster excludes --echo, --history and --mount-count": options.reuse_cluster
        and (options.echo or options.history or options.mount_count),
    }
    return next((message for message, is_present in errors.items() if is_present), "")


def parse_arguments(description: str) -> tuple[argparse.Namespace, list[argparse.Namespace]]:
    def parse_hosts(text: str) -> list[str]:
        return text.replace(",", " ").split()

    run_parser = make_run_parser()
    parser = argparse.ArgumentParser(
        description=description,
        epilog=run_parser.format_help(),
        formatter_class=argparse.RawDescriptionHelpFormatter,
        fromfile_prefix_chars="@",
    )
    cluster = parser.add_mutually_exclusive_group(required=True)
    cluster.add_argument("--servers", type=parse_hosts, default=[], metavar="HOST,...")
    cluster.add_argument("--config", type=Path, metavar="CLIENT_TOML", help="of a running cluster; read by machine 0")
    parser.add_argument("--generators", type=parse_hosts, required=True, metavar="HOST,...")
    parser.add_argument("--stores", type=parse_hosts, default=[], metavar="HOST,...", help="of one MinIO deployment")
    parser.add_argument("--minio", type=Path, default=Path("build/minio/bin/minio"), help="the executable")
    parser.add_argument("--index", type=int, required=True, help="of this machine among servers, generators and stores")
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--base-port", type=int, default=7397)
    parser.add_argument("--timeout", type=float, default=600, help="seconds for each phase of a run")
    parser.add_argument("--defaults", default="", metavar="FLAGS", help="flags that precede those of each run")
    parser.add_argument("runs", nargs="+", metavar="RUN", help="'NAME FLAG...', or @FILE with a run on each line")
    series = parser.parse_args()
    series.hosts = series.servers + series.generators + series.stores
    if not ((series.servers or series.config) and series.generators and 0 <= series.index < len(series.hosts)):
        parser.error("--servers and --generators each need a host, and --index must be below the number of hosts")
    if len(series.stores) > 1 and len(series.stores) % 2 != 0:
        parser.error(f"--stores has {len(series.stores)} hosts; expected 1 or an even number")
    index = series.index - len(series.servers)
    series.generator_index = index if 0 <= index < len(series.generators) else None
    runs: list[argparse.Namespace] = []
    for words in filter(None, map(shlex.split, series.runs)):
        options, generator_flags = run_parser.parse_known_args([words[0], *shlex.split(series.defaults), *words[1:]])
        options.generator_flags = generator_flags
        if error := find_run_error(series, options, runs):
            parser.error(f"run {options.name}: {error}")
        runs.append(options)
    return series, runs
