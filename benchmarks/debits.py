#!/usr/bin/env python3
"""Measures debit latency and CPU use on one machine, alternating between systems, and prints a summary last.

A system is "leasekv" for this build, the path of another leasekv program, or a Valkey system of measure.py.
All get the generator of this build. Cores include the processes that the nodes of a machine share.
"""

import argparse
import os
import selectors
import socket
import statistics
import sys
import time
from collections import defaultdict
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import groupby

from cluster import SYSTEMS, Cluster, compute_cores, compute_stolen_cores, run_cluster
from measure import PROGRAM_DIRECTORY, run_sampled_load, summarize_load

WRITER_COUNTS = (1, 2, 3, 4, 8, 16, 32, 64)
WRITE_COMMAND = b"*2\r\n$4\r\nINCR\r\n$7\r\nwriters\r\n"
Figures = dict[str, float]


@dataclass(frozen=True)
class Shape:
    shard_count: int = 64
    # The number of CPUs for everything but the generator. 0 means the upper three quarters.
    cpu_count: int = 0


@dataclass(frozen=True)
class Row:
    # None selects the sequential writers instead of the generator.
    flags: str | None
    shape: Shape = Shape()


TEN_TIMES_PEAK = "--read-rate 4000000 --write-rate 250000"
# Consecutive rows of one shape share a cluster.
ROWS = {
    "peak": Row(""),
    "stock": Row("--stock-client"),
    "shared-1": Row("--shared-connections 1"),
    "shared-100": Row("--shared-connections 100"),
    "client": Row("--driver client"),
    "writers": Row(None),
    "10x": Row(TEN_TIMES_PEAK),
    "6-cpus": Row("", Shape(cpu_count=6)),
    "256-shards": Row(TEN_TIMES_PEAK, Shape(shard_count=256)),
}


def find_leader(address: tuple[str, int]) -> tuple[str, int]:
    with socket.create_connection(address) as connection:
        connection.sendall(WRITE_COMMAND)
        reply = connection.recv(256).decode()
    if not reply.startswith("-MOVED"):
        return address
    host, _, port = reply.split()[-1].rpartition(":")
    return host, int(port)


def measure_write_rate(address: tuple[str, int], writer_count: int, seconds: float) -> float:
    """Each writer has a connection, and sends its next write when it has the reply."""
    with ExitStack() as stack, selectors.DefaultSelector() as selector:
        for _ in range(writer_count):
            connection = stack.enter_context(socket.create_connection(address))
            selector.register(connection, selectors.EVENT_READ, connection)
            connection.sendall(WRITE_COMMAND)
        reply_count, start_time = 0, time.monotonic()
        while (elapsed_seconds := time.monotonic() - start_time) < seconds:
            for key, _ in selector.select(seconds):
                if not (reply := key.data.recv(256)).startswith(b":"):
                    raise RuntimeError(f"INCR returned {reply!r}, expected an integer")
                reply_count += 1
                key.data.sendall(WRITE_COMMAND)
    return reply_count / elapsed_seconds


def measure_row(cluster: Cluster, row: Row, seconds: float, flags: list[str]) -> tuple[Figures, str]:
    """Returns the figures for the summary, and a description of the run."""
    if row.flags is None:
        leader = find_leader(("127.0.0.1", cluster.base_port))
        rates = {f"{count}:": measure_write_rate(leader, count, seconds / len(WRITER_COUNTS)) for count in WRITER_COUNTS}
        return rates, f"writes/s by writer count {summarize_runs([rates])}"
    result, samples = run_sampled_load(cluster, [*row.flags.split(), "--duration", f"{seconds}s", *flags])
    figures = {
        "read": result["reads"]["p99_ns"] / 1e6,
        "debit": result["writes"]["p99_ns"] / 1e6,
        "lag": result["lag"]["p99_ns"] / 1e6,
        "FAILED": result["reads"]["failed"] + result["writes"]["failed"],
        "INCORRECT": bool(result["violation_counts"]) or not result["is_complete"],
    }
    if samples:
        figures |= {"cores": compute_cores(samples[0], samples[-1]), "steal": compute_stolen_cores(samples[0], samples[-1])}
    return figures, summarize_load(result, samples)


def summarize_runs(runs: list[Figures]) -> str:
    def format_number(value: float) -> str:
        return f"{value:.{2 if value < 10 else 1 if value < 100 else 0}f}"

    parts = []
    for name in dict.fromkeys(name for run in runs for name in run):
        values = [run[name] for run in runs if name in run]
        if any(values) or not name.isupper():
            value_range = f" ({format_number(min(values))}-{format_number(max(values))})" if len(values) > 1 else ""
            parts.append(f"{name} {format_number(statistics.median(values))}{value_range}")
    return " ".join(parts)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("systems", nargs="*", default=["leasekv"], metavar="system")
    parser.add_argument("--rows", default=",".join(ROWS), help="default: %(default)s")
    parser.add_argument("--seconds", type=float, default=60, help="duration of each row (default: %(default)s)")
    parser.add_argument("--keys", type=int, default=100_000_000, help="default: %(default)s")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each row, on new clusters (default: %(default)s)")
    parser.add_argument("--flags", default="", help='further flags of leasekv bench, such as --flags="--warm-up 1s"')
    parser.add_argument("--base-port", type=int, default=7000)
    arguments = parser.parse_args()
    if unknown := set(arguments.rows.split(",")) - set(ROWS):
        parser.error(f"--rows has the unknown names {sorted(unknown)}, expected some of {','.join(ROWS)}")
    if unknown := {system for system in arguments.systems if system not in SYSTEMS and not os.access(system, os.X_OK)}:
        parser.error(f"the systems {sorted(unknown)} are neither programs nor among {', '.join(SYSTEMS)}")
    names = [name for name in ROWS if name in arguments.rows.split(",")]
    groups = [(shape, list(group)) for shape, group in groupby(names, lambda name: ROWS[name].shape)]
    flags = f"--keys {arguments.keys} --read-timeout 3s --write-timeout 3s {arguments.flags}".split()
    runs: dict[tuple[str, str], list[Figures]] = defaultdict(list)
    try:
        for shape, group in groups * arguments.rounds:
            for system in arguments.systems:
                kind, server = (system, str(PROGRAM_DIRECTORY / "leasekv")) if system in SYSTEMS else ("leasekv", system)
                with run_cluster(kind, shape.shard_count, arguments.base_port, PROGRAM_DIRECTORY, server, shape.cpu_count) as cluster:
                    for name in group:
                        figures, description = measure_row(cluster, ROWS[name], arguments.seconds, flags)
                        runs[name, system].append(figures)
                        print(f"{name} {system}: {description}", flush=True)
    finally:
        print("median (range); p99 in ms; for writers, writes/s by writer count")
        for name, system in sorted(runs, key=lambda key: names.index(key[0])):
            print(f"{name} {os.path.basename(system)}: {summarize_runs(runs[name, system])}")
    return 1 if any(run.get("INCORRECT") for row_runs in runs.values() for run in row_runs) else 0


if __name__ == "__main__":
    sys.exit(main())
