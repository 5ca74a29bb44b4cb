#!/usr/bin/env python3
"""Measures a cluster with many shards, more machines or large shards, and prints one line for each step.

  drain  times the start, runs the peak load, and then drains a machine
  grow   runs the peak load before, during and after the growth from 5 to 15 machines
  large  fills each shard with 7.8 million keys, 3.1 million holds and 6.7 million request IDs. It then sends
         a 64th of the peak load to each, also while holds expire, a machine returns empty, and the IDs expire
  copy   fills each shard like large, or with a share of that, and times exports and backups beside that load.
         It then times the restore of the last backup, and the import of one shard's share of the last export
  resize fills each shard like copy, and adds a quarter of the shards and removes them beside that load, through the
         gateways and then with the Go client
"""

import argparse
import itertools
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from cluster import REPLICA_COUNT, Cluster, use_follower_cpus
from measure import PROGRAM_DIRECTORY, list_nodes, run_load, run_step

GROWN_MACHINE_COUNT = 15
KEYS_PER_SHARD, HOLDS_PER_SHARD, IDS_PER_SHARD = 7_800_000, 3_100_000, 6_700_000
# The rates of one shard while it is filled, and at peak.
HOLD_FILL_RATE, ID_FILL_RATE, READ_RATE, WRITE_RATE = 31_000, 67_000, 6_250, 390
# The first ID expires after the steps that need all of them. Nodes keep IDs for GRACE_SECONDS beyond their retention.
RETENTION_SECONDS, GRACE_SECONDS = 110, 110


def time_command(cluster: Cluster, *arguments: str) -> float:
    start_time = time.monotonic()
    subprocess.run([cluster.server_program, *arguments, "--data-dir", cluster.data_directory, "--timeout=5m"], stdout=subprocess.DEVNULL, check=True)
    return time.monotonic() - start_time


def replace_cluster(cluster: Cluster) -> None:
    cluster.stop_servers()
    shutil.rmtree(cluster.data_directory)
    cluster.start_servers("--request-id-retention=24h")


def print_steps(cluster: Cluster, flags: list[str], *steps: str) -> None:
    for step in steps:
        print_result(run_step(cluster, step, flags, []))


def print_result(line: str) -> None:
    print(line, flush=True)
    if "VIOLATIONS" in line or "INCOMPLETE" in line:
        raise SystemExit(1)


def check_fill(summary: str) -> None:
    if "FAILED" in summary:
        raise SystemExit("the shards lack data, so later steps would be too fast; 'backlog full' means that this host needs a lower rate")


def fill_shards(cluster: Cluster, flags: list[str], step: str) -> None:
    summary = run_step(cluster, step, flags, [])
    print_result(summary)
    check_fill(summary)


def measure_drain(cluster: Cluster, flags: list[str]) -> None:
    def count_hint_messages() -> int:
        return sum(node["counters"]["hint_sent_messages"] for node in list_nodes(cluster))

    print_steps(cluster, flags, "400000")
    previous_count, seconds = count_hint_messages(), time_command(cluster, "drain", "m2")
    print(f"drain: {seconds:.1f} s, {count_hint_messages() - previous_count} hint messages", flush=True)


def measure_growth(cluster: Cluster, flags: list[str]) -> None:
    def grow_cluster() -> None:
        machines = [f"m{number}=127.0.0.1" for number in range(REPLICA_COUNT + 1, GROWN_MACHINE_COUNT + 1)]
        with use_follower_cpus():
            print(f"member grow: {time_command(cluster, 'member', 'grow', *machines):.1f} s", flush=True)

    print_steps(cluster, flags, "400000/before")
    print_result("400000/during: " + run_load(cluster, [*flags, "--warm-up", "0s", "--duration", "15s"], grow_cluster)[1])
    # The node of the first port may have moved.
    print_steps(cluster, [*flags, "--address", cluster.get_status()["shards"][0]["members"][0]["address"]], "400000/after")


def measure_large_shards(cluster: Cluster, flags: list[str]) -> None:
    count = cluster.shard_count
    flags = [*flags, *f"--keys {count * KEYS_PER_SHARD} --read-rate {count * READ_RATE} --write-rate {count * WRITE_RATE}".split()]
    fill = "--warm-up 0s --zipf 0 --hot-keys 0 --read-rate 100"
    print_steps(cluster, flags, "preload", "memory")
    print_steps(cluster, flags, f"holds: {fill} --workload hold --write-rate {count * HOLD_FILL_RATE} --duration {HOLDS_PER_SHARD / HOLD_FILL_RATE}s", "memory")
    print_steps(cluster, flags, f"ids: {fill} --write-rate {count * ID_FILL_RATE} --duration {IDS_PER_SHARD / ID_FILL_RATE}s", "memory")
    expiry_time = time.monotonic() + RETENTION_SECONDS + GRACE_SECONDS - IDS_PER_SHARD / ID_FILL_RATE
    print_steps(cluster, flags, "peak: --duration 10s", "wipe: --duration 25s", "memory", "holds-expire: --workload expire --warm-up 10s --duration 10s")
    time.sleep(max(0, expiry_time - time.monotonic()))
    print_steps(cluster, flags, "ids-expire: --duration 15s", "memory")


def fill_share(cluster: Cluster, flags: list[str], share: float) -> list[str]:
    """Returns the flags of a 64th of the peak load for each shard."""
    count = cluster.shard_count
    flags = [*flags, *f"--keys {int(share * count * KEYS_PER_SHARD)} --read-rate {count * READ_RATE} --write-rate {count * WRITE_RATE}".split()]
    print_steps(cluster, flags, "preload")
    for name, workload, item_count, rate in ("holds", "--workload hold", HOLDS_PER_SHARD, 2 * HOLD_FILL_RATE), ("ids", "", IDS_PER_SHARD, 2 * ID_FILL_RATE):
        fill = f"--warm-up 0s --zipf 0 --hot-keys 0 --read-rate 100 --write-timeout 2m {workload}"
        fill_shards(cluster, flags, f"{name}: {fill} --write-rate {count * rate} --duration {share * item_count / rate:.1f}s")
    return flags


def measure_resizes(cluster: Cluster, flags: list[str], share: float, delay: str | None) -> None:
    flags = fill_share(cluster, flags, share)
    delay_links = [cluster.server_program, "fault", "link", "--all", "--direction=out", f"--delay={delay}", f"--data-dir={cluster.data_directory}"]
    for step in "grow", "shrink", "grow/client: --driver client", "shrink/client: --driver client":
        if delay is not None:
            subprocess.run(delay_links, stdout=subprocess.DEVNULL, check=True)
        print_steps(cluster, flags, step)


def measure_copies(cluster: Cluster, flags: list[str], share: float, repeat_count: int) -> None:
    flags, output = fill_share(cluster, flags, share), cluster.work_directory / "copies"

    def copy_cluster() -> None:
        os.sched_setaffinity(0, range(os.cpu_count() or 1))
        for command in ["export", "backup"] * repeat_count:
            shutil.rmtree(output / command, ignore_errors=True)
            (output / command).mkdir(parents=True)
            seconds = time_command(cluster, command, "--output", str(output / command / "data"))
            print(f"{command}: {seconds:.1f} s, {sum(path.stat().st_size for path in (output / command).rglob('*')) >> 20} MiB", flush=True)

    print_result("beside the copies: " + run_load(cluster, [*flags, "--warm-up", "0s", "--duration=0"], copy_cluster)[1])
    replace_cluster(cluster)
    print(f"restore: {time_command(cluster, 'restore', '--input', str(output / 'backup' / 'data')):.1f} s", flush=True)
    replace_cluster(cluster)
    row_count, rows_path = int(share * KEYS_PER_SHARD), output / "rows.csv"
    with (output / "export" / "data").open("rb") as exported, rows_path.open("wb") as rows:
        rows.writelines(itertools.islice(exported, 1 + row_count))
    seconds = time_command(cluster, "import", "--release-holds", "--state-dir", str(output), str(rows_path))
    print(f"import: {seconds:.1f} s for {row_count} keys", flush=True)


def main() -> None:
    arguments: argparse.Namespace
    experiments: dict[str, Callable[[Cluster, list[str]], None]] = {
        "drain": measure_drain,
        "grow": measure_growth,
        "large": measure_large_shards,
        "copy": lambda cluster, flags: measure_copies(cluster, flags, arguments.share, arguments.repeats),
        "resize": lambda cluster, flags: measure_resizes(cluster, flags, arguments.share, arguments.delay),
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("experiment", choices=experiments)
    parser.add_argument("--flags", default="", help='flags of every load, such as --flags="--keys 1000000"')
    parser.add_argument("--shards", type=int, required=True)
    parser.add_argument("--share", type=float, default=1, help="part of the full size of a shard, for copy and resize")
    parser.add_argument("--delay", help="for resize, the delay of each message from the nodes that exist before a step, such as 1ms")
    parser.add_argument("--repeats", type=int, default=3, help="number of exports and of backups, for copy")
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--server", default=str(PROGRAM_DIRECTORY / "leasekv"), help="leasekv program of the nodes")
    arguments = parser.parse_args()
    if arguments.shards < 2:
        parser.error(f"--shards is {arguments.shards}, and must be at least 2")
    with tempfile.TemporaryDirectory(prefix="leasekv-growth-") as directory:
        cluster = Cluster("leasekv", arguments.shards, arguments.base_port, PROGRAM_DIRECTORY, Path(directory), arguments.server)
        retention = "24h" if arguments.experiment in ("copy", "resize") else f"{RETENTION_SECONDS}s"
        server_flags = [f"--request-id-retention={retention}", *(["--enable-faults"] if arguments.delay else [])]
        try:
            print(f"{cluster.shard_count} shards: ready in {cluster.start_servers(*server_flags):.1f} s", flush=True)
            experiments[arguments.experiment](cluster, f"--keys 2000000 --warm-up 1s --duration 4s {arguments.flags}".split())
        finally:
            cluster.stop_servers()


if __name__ == "__main__":
    main()
