#!/usr/bin/env python3
"""Measures one shard of three nodes and 100,000 cards that remembers a week of request IDs: 47 million debits, or authorizations and captures.

  fill     prints the memory and the latencies before the week, and then adds it
  measure  prints the memory and the latencies, and times a restart of all nodes and the catch-up of an empty one

It needs 12 GB of disk for debits, and 22 GB for payments.
"""

import argparse
import os
import shutil
import signal
import socket
import statistics
import time
from pathlib import Path
from typing import Any

import tomllib
from cluster import Cluster, read_process_file
from growth import READ_RATE, WRITE_RATE, print_result
from measure import PROGRAM_DIRECTORY, list_nodes, run_load
from recovery import FILL_FLAGS, get_supervisor, wait_until_current

KEY_COUNT, PROBE_COUNT = 100_000, 2000
FILL_RATES = {"debit": 150_000, "authorize": 70_000}
FILL_PHASE_SECONDS = 30


class SmallCluster(Cluster):
    def get_shape_flags(self) -> list[str]:
        return f"--shards 1 --replicas 3 --base-port {self.base_port}".split()


def find_node(cluster: Cluster, role: str) -> tuple[int, dict[str, Any]]:
    return next((index, node) for index, node in enumerate(list_nodes(cluster)) if node["role"] == role)


def run_phase(cluster: Cluster, name: str, workload: str, flags: str) -> None:
    print_result(f"{name}: {run_load(cluster, f'--keys {KEY_COUNT} --workload {workload} {flags}'.split(), None)[1]}")


def print_memory(cluster: Cluster) -> None:
    status = cluster.get_node_status(0, find_node(cluster, "leader")[0])
    lines = read_process_file(Path(f"/proc/{status['process_id']}/status")).splitlines()
    resident, peak = (next(int(line.split()[1]) * 1024 / 1e6 for line in lines if line.startswith(name)) for name in ("VmRSS", "VmHWM"))
    print(f"leader: {resident:.0f} MB resident, {peak:.0f} at the peak; {status['replica']['request_id_count']} IDs; {status['replica'].get('sealed_ids')}", flush=True)


def time_debits(cluster: Cluster, name: str, prefix: str) -> None:
    """Sends one debit at a time to the leader. The key does not exist, and that outcome is remembered too."""
    nodes = tomllib.loads((cluster.data_directory / "cluster.toml").read_text())["shard"][0]["nodes"]
    latencies = []
    with socket.create_connection(("127.0.0.1", nodes[find_node(cluster, "leader")[0]]["client_port"])) as connection, connection.makefile("rb") as replies:
        for number in range(PROBE_COUNT):
            start_time = time.perf_counter()
            connection.sendall(f"DEBIT missing:{number} 1 {prefix}\r\n".encode())
            if not (reply := replies.readline()).startswith(b"-NOKEY"):
                raise RuntimeError(f"the reply to debit {number} is {reply!r}, expected NOKEY")
            latencies.append(1000 * (time.perf_counter() - start_time))
    print(f"{name}: p50 {statistics.median(latencies):.2f} ms, p99 {statistics.quantiles(latencies, n=100)[-1]:.2f} ms", flush=True)


def measure_latencies(cluster: Cluster, workload: str, seconds: int) -> None:
    run_phase(cluster, "peak", workload, f"--read-rate {READ_RATE} --write-rate {WRITE_RATE} --warm-up 1s --duration {seconds}s")
    time_debits(cluster, "new ID", str(time.time_ns()))
    time_debits(cluster, "repeated ID", "first")


def fill_shard(cluster: Cluster, workload: str, id_count: int) -> None:
    rate = FILL_RATES[workload]
    while (missing_count := id_count - find_node(cluster, "leader")[1]["request_id_count"]) > 0:
        run_phase(cluster, "fill", workload, f"{FILL_FLAGS} --write-rate {rate} --duration {min(missing_count // rate + 1, FILL_PHASE_SECONDS)}s")


def measure_empty_node(cluster: Cluster) -> None:
    (replica, node), leader = find_node(cluster, "follower"), find_node(cluster, "leader")[0]
    # The paused supervisor cannot restart the node.
    get_supervisor(cluster).send_signal(signal.SIGSTOP)
    try:
        os.kill(node["process_id"], signal.SIGKILL)
        shutil.rmtree(node["data_dir"])
    finally:
        get_supervisor(cluster).send_signal(signal.SIGCONT)
    start_time = time.monotonic()
    wait_until_current(cluster, replica, leader)
    print(f"empty node: current after {time.monotonic() - start_time:.1f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["fill", "measure"])
    parser.add_argument("workload", choices=FILL_RATES)
    parser.add_argument("directory", type=Path, help="keeps the shard between the steps")
    parser.add_argument("--id-count", type=int, default=47_000_000)
    parser.add_argument("--base-port", type=int, default=7000)
    arguments = parser.parse_args()
    cluster = SmallCluster("leasekv", 1, arguments.base_port, PROGRAM_DIRECTORY, arguments.directory, str(PROGRAM_DIRECTORY / "leasekv"))
    cluster.work_directory.mkdir(exist_ok=True)
    try:
        cluster.start_servers("--request-id-retention=168h")
        if arguments.step == "fill":
            time_debits(cluster, "first use", "first")
            measure_latencies(cluster, arguments.workload, 10)
            print_memory(cluster)
            fill_shard(cluster, arguments.workload, arguments.id_count)
            print_memory(cluster)
            return
        measure_latencies(cluster, arguments.workload, 10)
        print_memory(cluster)
        measure_empty_node(cluster)
        cluster.kill_servers()
        print(f"restart: lease after {cluster.start_servers():.1f} s", flush=True)
    finally:
        cluster.stop_servers()


if __name__ == "__main__":
    main()
