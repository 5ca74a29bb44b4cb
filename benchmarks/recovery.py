#!/usr/bin/env python3
"""Times the restart and the catch-up of one shard with 7.8 million keys, 3.1 million holds and 6.7 million request IDs.

  follower  kills a follower for 26 s at peak load, and times its return until it is current
  empty     times the same for a follower that returns with an empty directory
  restart   adds 1.5 million authorizations and captures, kills all nodes, and times the start until the lease
  crowded   times such a start with two CPUs for the five nodes
  snapshot  compares the latencies at peak with those at ten times peak with payments, which snapshots accompany
"""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import REPLICA_COUNT, Cluster, read_process_file
from growth import (
    HOLDS_PER_SHARD,
    IDS_PER_SHARD,
    KEYS_PER_SHARD,
    READ_RATE,
    WRITE_RATE,
    check_fill,
    print_result,
)
from measure import PROGRAM_DIRECTORY, list_nodes, run_load

OUTAGE_SECONDS = 26
PAYMENT_COUNT, PAYMENT_RATE = 1_500_000, 36_000
FILL_FLAGS = "--warm-up 0s --zipf 0 --hot-keys 0 --read-rate 100 --write-timeout 120s"


def run_phase(cluster: Cluster, name: str, flags: str, inject_fault: Callable[[], None] | None = None) -> None:
    start_time, start_size = time.monotonic(), count_written_bytes(cluster)
    summary = run_load(cluster, f"--keys {KEYS_PER_SHARD} --read-rate {READ_RATE} --write-rate {WRITE_RATE} {flags}".split(), inject_fault)[1]
    written_size = (count_written_bytes(cluster) - start_size) / REPLICA_COUNT
    print_result(f"{name} ({time.monotonic() - start_time:.0f} s, {written_size / 1e6:.0f} MB written by a node): {summary}")
    if FILL_FLAGS in flags:
        check_fill(summary)


def get_supervisor(cluster: Cluster) -> subprocess.Popen[bytes]:
    if cluster.process is None:
        raise RuntimeError("the cluster has not been started")
    return cluster.process


def count_written_bytes(cluster: Cluster) -> int:
    texts = [read_process_file(Path(f"/proc/{process_id}/io")) for process_id in [get_supervisor(cluster).pid, *cluster.list_process_ids()]]
    return sum(int(line.split()[1]) for text in texts for line in text.splitlines() if line.startswith("write_bytes"))


def describe_usage(process_id: int) -> str:
    """Reads minflt, utime and stime of proc_pid_stat(5), and the peak of the resident memory."""
    fields, tick_rate = read_process_file(Path(f"/proc/{process_id}/stat")).rpartition(")")[2].split(), os.sysconf("SC_CLK_TCK")
    peak_kib = next(int(line.split()[1]) for line in read_process_file(Path(f"/proc/{process_id}/status")).splitlines() if line.startswith("VmHWM"))
    return f"{int(fields[11]) / tick_rate:.1f} s user, {int(fields[12]) / tick_rate:.1f} s kernel, {int(fields[7]) // 1000}k faults, {peak_kib >> 10} MiB"


def wait_until_current(cluster: Cluster, replica: int, leader: int) -> dict[str, Any]:
    """Returns the status of a node once it has applied what its leader had committed just before."""
    while True:
        commit_index = cluster.get_node_status(0, leader)["replica"]["commit_index"]
        time.sleep(0.1)
        try:
            status = cluster.get_node_status(0, replica)
        except OSError:
            continue
        if status["replica"]["applied_index"] >= commit_index and not status["replica"]["is_recovering"]:
            return status


def measure_return(cluster: Cluster, is_empty: bool) -> None:
    def replace_follower() -> None:
        nodes = list_nodes(cluster)
        roles = [node["role"] for node in nodes]
        replica, leader = roles.index("follower"), roles.index("leader")
        # The paused supervisor cannot restart the node.
        get_supervisor(cluster).send_signal(signal.SIGSTOP)
        try:
            os.kill(nodes[replica]["process_id"], signal.SIGKILL)
            time.sleep(OUTAGE_SECONDS if not is_empty else 2)
            if is_empty:
                shutil.rmtree(nodes[replica]["data_dir"])
        finally:
            get_supervisor(cluster).send_signal(signal.SIGCONT)
        start_time = time.monotonic()
        status = wait_until_current(cluster, replica, leader)
        print(f"{name}: current after {time.monotonic() - start_time:.1f} s; {describe_usage(status['process_id'])}", flush=True)

    name = "empty" if is_empty else "follower"
    run_phase(cluster, f"{name} load", "--warm-up 0s --duration=0", replace_follower)


def measure_restart(cluster: Cluster) -> None:
    run_phase(cluster, "payments", f"{FILL_FLAGS} --workload authorize --write-rate {PAYMENT_RATE} --duration {PAYMENT_COUNT / PAYMENT_RATE}s")
    time_restart(cluster, "restart")


def time_restart(cluster: Cluster, name: str) -> None:
    cluster.kill_servers()
    start_time = time.monotonic()
    with ThreadPoolExecutor() as executor:
        # The supervisor polls with a growing interval, so its "ready" can be a second late.
        ready_seconds = executor.submit(cluster.start_servers)
        while (leader := find_leaseholder(cluster)) is None and not (ready_seconds.done() and ready_seconds.exception()):
            time.sleep(0.1)
        lease_seconds = time.monotonic() - start_time
        usage = describe_usage(leader["process_id"]) if leader else ""
        print(f"{name}: lease after {lease_seconds:.1f} s, ready after {ready_seconds.result():.1f} s; {usage}", flush=True)


def find_leaseholder(cluster: Cluster) -> dict[str, Any] | None:
    for replica in range(REPLICA_COUNT):
        with contextlib.suppress(OSError):
            if (status := cluster.get_node_status(0, replica))["replica"].get("lease_remaining_ns"):
                return status
    return None


def measure_crowded_restart(cluster: Cluster) -> None:
    cluster.server_cpu_count = 2
    time_restart(cluster, "crowded")
    cluster.server_cpu_count = 0
    time_restart(cluster, "the same on all CPUs")


def measure_snapshots(cluster: Cluster) -> None:
    run_phase(cluster, "peak", "--duration 15s")
    run_phase(cluster, "ten times peak", f"--workload authorize --read-rate {10 * READ_RATE} --write-rate {10 * WRITE_RATE} --duration 60s")


def main() -> None:
    steps = {
        "follower": lambda cluster: measure_return(cluster, False), "empty": lambda cluster: measure_return(cluster, True),
        "restart": measure_restart, "crowded": measure_crowded_restart, "snapshot": measure_snapshots,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("steps", nargs="+", choices=steps)
    parser.add_argument("--directory", type=Path, help="keeps the filled shard for later runs; needs 10 GB")
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--server", default=str(PROGRAM_DIRECTORY / "leasekv"), help="leasekv program of the nodes")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="leasekv-recovery-") as directory:
        cluster = Cluster("leasekv", 1, arguments.base_port, PROGRAM_DIRECTORY, arguments.directory or Path(directory), arguments.server)
        cluster.work_directory.mkdir(exist_ok=True)
        is_filled = cluster.data_directory.exists()
        try:
            print(f"ready after {cluster.start_servers('--request-id-retention=24h'):.1f} s", flush=True)
            if not is_filled:
                run_phase(cluster, "keys and holds", f"{FILL_FLAGS} --workload hold --write-rate 80000 --duration {HOLDS_PER_SHARD / 80000}s")
                run_phase(cluster, "debits", f"{FILL_FLAGS} --write-rate 200000 --duration {IDS_PER_SHARD / 200000}s")
            for step in arguments.steps:
                steps[step](cluster)
        finally:
            cluster.stop_servers()


if __name__ == "__main__":
    main()
