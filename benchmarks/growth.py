"""Measures clusters with many shards, more machines or large shards, for results.py."""

import subprocess
import time

from cluster import REPLICA_COUNT, Cluster, use_follower_cpus
from measure import check_line, print_steps, run_load

GROWN_MACHINE_COUNT = 15
KEYS_PER_SHARD, HOLDS_PER_SHARD, IDS_PER_SHARD = 7_800_000, 3_100_000, 6_700_000
# The rates of one shard while it is filled, and at peak.
HOLD_FILL_RATE, ID_FILL_RATE, READ_RATE, WRITE_RATE = 31_000, 67_000, 6_250, 390
# The first ID expires after the steps that need all of them. Nodes keep IDs for GRACE_SECONDS beyond their retention.
RETENTION_SECONDS, GRACE_SECONDS = 160, 60


def time_command(cluster: Cluster, *arguments: str) -> float:
    start_time = time.monotonic()
    subprocess.run([cluster.server_program, *arguments, "--data-dir", cluster.data_directory, "--timeout=2m"], stdout=subprocess.DEVNULL, check=True)
    return time.monotonic() - start_time


def measure_drain(cluster: Cluster, flags: list[str]) -> None:
    print_steps(cluster, flags, f"peak/{cluster.shard_count}-shards")
    print(f"drain/{cluster.shard_count}-shards: {time_command(cluster, 'drain', 'm2'):.1f} s", flush=True)


def measure_growth(cluster: Cluster, flags: list[str]) -> None:
    """Runs the load during and after the growth from 5 to 15 machines."""

    def grow_cluster() -> None:
        machines = [f"m{number}=127.0.0.1" for number in range(REPLICA_COUNT + 1, GROWN_MACHINE_COUNT + 1)]
        with use_follower_cpus():
            print(f"member grow: {time_command(cluster, 'member', 'grow', *machines):.1f} s", flush=True)

    print(check_line("growing: " + run_load(cluster, [*flags, "--warm-up", "0s", "--duration=0"], grow_cluster)[1]), flush=True)
    # The node of the first port may have moved.
    print_steps(cluster, [*flags, "--address", cluster.get_status()["shards"][0]["members"][0]["address"]], "grown")


def measure_large_shards(cluster: Cluster, flags: list[str]) -> None:
    """Fills each shard, and sends it a 64th of the peak load, also while holds expire, a machine returns empty, and the IDs expire."""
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
