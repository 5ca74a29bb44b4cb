#!/usr/bin/env python3
"""Runs the loads that have latency targets on 64 x 5 nodes with default settings, and prints one line for each.

A line has the p50 and p99 of reads and debits in ms, the answered rate, the p99 of the generator's lag, the CPUs that
the hypervisor withheld, and the servers' busy CPUs (those of the gateway processes in parentheses).
With several rounds it has medians, followed by each round's read p99. The exit status is 1 after a wrong answer.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

from cluster import (
    SYSTEMS,
    Cluster,
    UsageSampler,
    compute_busy_cores,
    compute_process_cores,
)

PROGRAM_DIRECTORY = Path(__file__).resolve().parent.parent / "bin"
PEAK_READ_RATE, PEAK_DEBIT_RATE = 400_000, 25_000
BULK_CPU_COUNT, BULK_START_SECONDS = 2, 2
IMPORTED_KEY_COUNT = 500_000
OVERLOAD_SECONDS, RECOVERY_SECONDS = 4, 2
CAPACITY_FACTORS = (2, 3, 4, 6, 8, 11, 15, 20)
OVERLOAD_FLAGS = "--read-timeout 1s --write-timeout 1s"
Result = dict[str, Any]


@dataclass(frozen=True)
class Row:
    read_target_ms: float
    debit_target_ms: float
    flags: str = ""
    peak_factor: float = 1
    uses_gateways: bool = True
    uses_tls: bool = False
    # The flags of a second generator, which runs on other connections and other keys.
    bulk_flags: str = ""
    # A command of leasekv that is repeated beside the load. {} becomes a new name each time.
    bulk_command: str = ""
    is_overload: bool = False


SMALL_POOLS, LARGE_POOLS = "--connections 6000 --pools 2000", "--connections 16000 --pools 2000"
LARGE_VALUES = "--key-prefix large: --keys 512 --value-size 524288 --read-timeout 1s --write-timeout 1s"
ROWS = {
    "client": Row(0.8, 3, "--driver client", uses_gateways=False),
    "pipelined": Row(1, 4),
    "pipelined-tls": Row(1, 4, uses_tls=True),
    "pools-lifo": Row(2, 6, SMALL_POOLS),
    "pools-fifo": Row(2, 6, f"{SMALL_POOLS} --pool-order fifo"),
    "pools-tls-lifo": Row(2, 6, LARGE_POOLS, uses_tls=True),
    "pools-tls-fifo": Row(2, 6, f"{LARGE_POOLS} --pool-order fifo", uses_tls=True),
    "pipelined-4x": Row(2, 10, peak_factor=4),
    "client-10x": Row(2, 10, "--driver client", peak_factor=10, uses_gateways=False),
    # The Go client's routers and links on the generator's event loops, which need less CPU time than the client.
    "links-10x": Row(2, 10, peak_factor=10, uses_gateways=False),
    # Cluster clients, which Valkey and leasekv without gateways serve too.
    "nodes": Row(2, 6, "--direct", uses_gateways=False),
    "nodes-4x": Row(2, 10, "--direct", peak_factor=4, uses_gateways=False),
    "writes-125k": Row(2, 10, "--write-rate 125000"),
    "hot-slot": Row(2, 10, "--hot-slot-fraction 0.333"),
    "bulk-load": Row(2, 10, bulk_flags="--key-prefix small: --keys 2000000 --value-size 100 --read-rate 0 --write-rate 800000 --write-timeout 1s"),
    "large-writes": Row(2, 10, bulk_flags=f"{LARGE_VALUES} --read-rate 0 --write-rate 200"),
    "large-reads": Row(2, 10, bulk_flags=f"{LARGE_VALUES} --read-rate 1000 --write-rate 0"),
    "import": Row(2, 10, bulk_command="import keys.csv --key-prefix {}:"),
    "export": Row(2, 10, bulk_command="export --output {}.csv"),
    "overload": Row(2, 20, is_overload=True),
}


@dataclass
class Measurement:
    values: dict[str, float]
    notes: list[str] = field(default_factory=list)


@dataclass
class Runner:
    cluster: Cluster
    generator_cpus: list[int]
    common_flags: str
    capacity_factor: float

    def build_command(self, row: Row, cpus: list[int], flags: str) -> list[str]:
        command = [*self.cluster.get_bench_command(), "--json", "--allow-failures", "--cpus", ",".join(map(str, cpus))]
        if row.uses_gateways:
            command += ["--gateways", ",".join(f"127.0.0.1:{port}" for port in self.cluster.gateway_ports)]
        return command + flags.split()

    def run_load(self, row: Row, peak_factor: float, flags: str = "") -> Result:
        cpus = self.generator_cpus[:-BULK_CPU_COUNT] if row.bulk_flags or row.bulk_command else self.generator_cpus
        rates = f"--read-rate {PEAK_READ_RATE * peak_factor} --write-rate {PEAK_DEBIT_RATE * peak_factor}"
        process = subprocess.run(self.build_command(row, cpus, f"{rates} {row.flags} {self.common_flags} {flags}"), capture_output=True, check=False)
        return parse_result(process.stdout, process.stderr)

    @contextmanager
    def run_bulk_load(self, row: Row, results: list[Result]) -> Iterator[None]:
        """Creates the keys of the second generator, runs it, and appends its result to results on exit."""
        flags = f"--zipf 0 --hot-keys 0 --warm-up 0s --duration 0 {row.bulk_flags}"
        command = self.build_command(row, self.generator_cpus[-BULK_CPU_COUNT:], flags)
        first = subprocess.run([*command, "--duration", "1ms"], capture_output=True, check=False)
        parse_result(first.stdout, first.stderr)
        with tempfile.TemporaryFile() as log, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as process:
            try:
                time.sleep(BULK_START_SECONDS)
                yield
            finally:
                process.send_signal(signal.SIGINT)
                output = process.communicate()[0]
            log.seek(0)
            results.append(parse_result(output, log.read()))

    def measure_row(self, row: Row) -> Measurement:
        if row.is_overload:
            return self.measure_overload(row)
        if not row.bulk_flags and not row.bulk_command:
            return self.measure_load(row)[0]
        self.run_load(row, 0.01, "--warm-up 0s --duration 100ms")  # It creates the keys before the bulk load starts.
        if row.bulk_command:
            return self.measure_beside_command(row)
        bulk_results: list[Result] = []
        with self.run_bulk_load(row, bulk_results):
            measurement, result = self.measure_load(row)
        bulk = bulk_results[0]
        start = get_start_time(result) - get_start_time(bulk)
        rate = compute_rate(list_points(bulk, start, start + result["duration_ns"] / 1e9))
        measurement.values["bulk"] = rate
        if start < 0:
            measurement.notes.append("INCOMPLETE: the bulk load started late")
        measurement.notes += [f"bulk {note}" for note in list_faults(bulk)]
        return measurement

    def measure_beside_command(self, row: Row) -> Measurement:
        failures: list[str] = []
        stop_event = threading.Event()
        with tempfile.TemporaryDirectory(dir=self.cluster.work_directory) as directory:
            Path(directory, "keys.csv").write_text("key,value\n" + "".join(f"card{index},{index}\n" for index in range(IMPORTED_KEY_COUNT)))

            def repeat_command() -> None:
                os.sched_setaffinity(0, self.generator_cpus[-BULK_CPU_COUNT:])
                while not stop_event.is_set() and not failures:
                    command = [self.cluster.server_program, *row.bulk_command.format(time.time_ns()).split(), "--data-dir", str(self.cluster.data_directory)]
                    if (process := subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)).returncode != 0:
                        failures.append(f"INCOMPLETE: {process.stderr[-200:]!r}")

            thread = threading.Thread(target=repeat_command)
            thread.start()
            try:
                measurement = self.measure_load(row)[0]
            finally:
                stop_event.set()
                thread.join()
        measurement.notes += failures
        return measurement

    def measure_load(self, row: Row, flags: str = "") -> tuple[Measurement, Result]:
        gateway_ids = self.cluster.list_gateway_process_ids()
        sampler = UsageSampler(gateway_ids)
        sampler.start()
        try:
            result = self.run_load(row, row.peak_factor, flags)
        finally:
            sampler.stop_event.set()
        start, seconds = result["options"]["warm_up_ns"] / 1e9, result["duration_ns"] / 1e9
        values = {f"{name} {rank}": result[kind][f"{rank}_ns"] / 1e6 for name, kind in (("read", "reads"), ("debit", "writes")) for rank in ("p50", "p99")}
        values |= {"rate": compute_rate(list_points(result, start, start + seconds)), "lag": result["lag"]["p99_ns"] / 1e6, "steal": result["stolen_cores"]}
        samples = [sample for sample in sampler.samples if 0 <= sample.wall_time - get_start_time(result) <= seconds]
        if len(samples) > 1:
            values["cores"] = compute_busy_cores(samples[0], samples[-1], self.cluster.server_cpus)
            values["gateway cores"] = compute_process_cores(samples[0], samples[-1], gateway_ids)
        failure_notes = [f"FAILED {count}" for count in [result["reads"]["failed"] + result["writes"]["failed"]] if count]
        return Measurement(values, failure_notes + list_faults(result)), result

    def find_capacity_factor(self, row: Row) -> float:
        """Raises the load until under 95% of it is answered, and returns the highest answered rate as a multiple of the peak."""
        capacity = 0.0
        for factor in CAPACITY_FACTORS:
            result = self.run_load(row, factor, f"--warm-up 1s --duration 1s {OVERLOAD_FLAGS}")
            if faults := list_faults(result):
                raise RuntimeError(f"at {factor} times the peak: {faults}")
            answered_factor = compute_rate(list_points(result, 1, 2)) / (PEAK_READ_RATE + PEAK_DEBIT_RATE)
            capacity = max(capacity, answered_factor)
            if answered_factor < 0.95 * factor:
                break
        return capacity

    def measure_overload(self, row: Row) -> Measurement:
        """Reports the debits and the rate at twice the capacity, and the reads of the second that starts 2 s afterwards, at peak."""
        self.capacity_factor = self.capacity_factor or self.find_capacity_factor(row)
        flags = f"--warm-up {OVERLOAD_SECONDS}s --warm-up-factor {max(2 * self.capacity_factor, 1)} --duration {RECOVERY_SECONDS + 1}s {OVERLOAD_FLAGS}"
        measurement, result = self.measure_load(row, flags)
        overloaded, recovered = list_points(result, 1, OVERLOAD_SECONDS), list_points(result, OVERLOAD_SECONDS + RECOVERY_SECONDS, sys.maxsize)[0]
        for rank in ("p50", "p99"):
            measurement.values[f"read {rank}"] = recovered["reads"][f"{rank}_ns"] / 1e6
            measurement.values[f"debit {rank}"] = max(point["writes"][f"{rank}_ns"] for point in overloaded) / 1e6
        measurement.values |= {"rate": compute_rate(overloaded), "capacity": self.capacity_factor * (PEAK_READ_RATE + PEAK_DEBIT_RATE)}
        measurement.notes = list_faults(result)
        return measurement


def parse_result(output: bytes, log: bytes) -> Result:
    if not output:
        raise RuntimeError(f"leasekv bench printed no result: {log.decode()[-400:]}")
    return dict(json.loads(output))


def get_start_time(result: Result) -> float:
    """Returns the wall time at which the warm-up ended."""
    return datetime.fromisoformat(result["start_time"]).timestamp() + float(result["options"]["warm_up_ns"]) / 1e9


def list_points(result: Result, start_seconds: float, end_seconds: float) -> list[Result]:
    """Returns the whole seconds of the series within the bounds."""
    return [point for point in result["series"] if start_seconds <= point["start_ns"] / 1e9 <= end_seconds - 1]


def compute_rate(points: list[Result]) -> float:
    return float(sum(point["reads"]["rate"] + point["writes"]["rate"] for point in points)) / max(len(points), 1)


def list_faults(result: Result) -> list[str]:
    return [f"VIOLATIONS {result['violation_counts']}"] * bool(result["violation_counts"]) + ["INCOMPLETE"] * (not result["is_complete"])


def format_latency(milliseconds: float) -> str:
    return f"{milliseconds:.{2 if milliseconds < 10 else 0}f}"


def format_line(name: str, measurements: list[Measurement]) -> str:
    row = ROWS[name]
    medians = {key: statistics.median(entry.values[key] for entry in measurements if key in entry.values) for key in measurements[0].values}
    parts = [f"{name}:", *(f"{kind} {format_latency(medians[f'{kind} p50'])}/{format_latency(medians[f'{kind} p99'])}" for kind in ("read", "debit"))]
    parts += [f"{medians['rate'] / 1000:.0f}k/s", f"lag {format_latency(medians['lag'])}", f"steal {medians['steal']:.1f}"]
    if "cores" in medians:
        parts.append(f"cores {medians['cores']:.1f} ({medians['gateway cores']:.1f})")
    parts += [f"{key} {medians[key]:.0f}/s" for key in ("bulk", "capacity") if key in medians]
    is_met = medians["read p99"] <= row.read_target_ms and medians["debit p99"] <= row.debit_target_ms and medians["rate"] >= 0.9 * medians.get("capacity", 0)
    parts.append(f"{'meets' if is_met else 'MISSES'} {row.read_target_ms:g}/{row.debit_target_ms:g}")
    if len(measurements) > 1:
        parts.append(f"[{' '.join(format_latency(entry.values['read p99']) for entry in measurements)}]")
    return " ".join(parts + [note for entry in measurements for note in entry.notes])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="+", choices=[*ROWS, "all"], metavar="row", help=f"all, or some of {', '.join(ROWS)}")
    parser.add_argument("--server", default=str(PROGRAM_DIRECTORY / "leasekv"), help="leasekv program of the servers; the generator is always bin/leasekv")
    parser.add_argument("--system", choices=SYSTEMS, default="leasekv", help="servers of the rows without TLS (see peers/README.md)")
    parser.add_argument("--rounds", type=int, default=1, help="number of passes over the rows")
    parser.add_argument("--flags", default="", help='further flags of each measured load, such as --flags="--duration 20s"')
    parser.add_argument("--generator-cpus", type=int, default=0, help="number of CPUs of the generator (default: the quarter that leasekv local leaves)")
    parser.add_argument("--capacity", type=float, default=0, help="capacity for the row overload, as a multiple of the peak (default: measured)")
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--base-port", type=int, default=7000)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    cpu_count = os.cpu_count() or 1
    generator_cpus = list(range(arguments.generator_cpus or cpu_count // 4))
    server_cpu_count = cpu_count - arguments.generator_cpus if arguments.generator_cpus else 0
    measurements: dict[str, list[Measurement]] = {name: [] for name in (ROWS if "all" in arguments.rows else arguments.rows)}
    for system, uses_tls in ((arguments.system, False), ("leasekv-tls", True)):
        if not (names := [name for name in measurements if ROWS[name].uses_tls == uses_tls]):
            continue
        with tempfile.TemporaryDirectory(prefix="leasekv-targets-") as directory:
            cluster = Cluster(system, arguments.shards, arguments.base_port, PROGRAM_DIRECTORY, Path(directory), os.path.abspath(arguments.server), server_cpu_count)
            try:
                cluster.start_servers()
                runner = Runner(cluster, generator_cpus, f"--keys 5000000 --warm-up 2s --duration 5s --read-timeout 2s --write-timeout 2s {arguments.flags}", arguments.capacity)
                for name in names * arguments.rounds:
                    measurements[name].append(runner.measure_row(ROWS[name]))
                    if sys.stderr.isatty():
                        print(format_line(name, measurements[name][-1:]), file=sys.stderr)
            finally:
                cluster.stop_servers()
    lines = [format_line(name, entries) for name, entries in measurements.items()]
    print("\n".join(lines))
    return int(any("VIOLATIONS" in line or "INCOMPLETE" in line for line in lines))


if __name__ == "__main__":
    sys.exit(main())
