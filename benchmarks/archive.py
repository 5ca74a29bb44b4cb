"""Measures the change feed and the archive, for results.py."""

import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime

from cli import Experiment, wait_until
from cluster import Cluster, compute_cores, format_cpus, read_usage
from measure import check_line, print_steps, run_load, sum_over_shards, wait_for_debits

# The debits of an hour at peak are sent this many times faster.
FILL_FACTOR = 20


@contextmanager
def run_archiver(cluster: Cluster) -> Iterator[subprocess.Popen[bytes]]:
    """Yields once the archive is current. The archiver shares the CPUs of the followers."""
    log_path = cluster.work_directory / "archiver.log"
    command = ["taskset", "-c", format_cpus(0.75, 1), cluster.server_program, "archive", "--data-dir", "data", "--archive", "archive", "--concurrency", "8"]
    with log_path.open("wb") as log, subprocess.Popen(command, stdout=log, stderr=log, cwd=cluster.work_directory) as process:
        try:
            wait_until("the archive is current", lambda: b"the archive is current" in log_path.read_bytes())
            yield process
        finally:
            process.terminate()
    if b"has a gap" in log_path.read_bytes():
        raise RuntimeError(f"the archive has a gap: {log_path.read_text()[-500:]}")


def measure_archive_cost(cluster: Cluster, flags: list[str]) -> None:
    """Runs the load alone, and then with a consumer and the archiver."""
    print_steps(cluster, flags, "archive/without")
    with run_archiver(cluster) as archiver:
        first = read_usage([archiver.pid])
        summary = run_load(cluster, [*flags, "--feed"])[1]
        archiver_cores = compute_cores(first, read_usage([archiver.pid]))
    print(check_line(f"archive/with: {summary} archiver {archiver_cores:.2f}"), flush=True)


def destroy_at_peak(cluster: Cluster, archiver: subprocess.Popen[bytes], flags: list[str]) -> float:
    """Returns the time at which the archiver was killed, just before it would have stored a segment."""
    command = [*cluster.get_bench_command(), "--cpus", format_cpus(0, 0.25), *flags, "--duration", "60s"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as bench:
        try:
            wait_for_debits(cluster, bench)
            time.sleep(4)
            segment_time = (cluster.work_directory / "archive" / "feed").stat().st_mtime
            time.sleep(max(0, segment_time + 1.95 - time.time()))
            archiver.kill()
            destruction_time = time.time()
            cluster.kill_servers()
        finally:
            bench.kill()
    shutil.rmtree(cluster.data_directory)
    return destruction_time


def measure_restore(experiment: Experiment, flags: list[str], peak_debit_rate: float, peak_seconds: float) -> None:
    """Archives the debits of peak_seconds, destroys the archiver and the cluster under load, and restores the latest time."""
    cluster = experiment.cluster
    with run_archiver(cluster) as archiver:
        check_line(run_load(cluster, [*flags, "--workload", "hold", "--keys", "30000", "--key-prefix", "holds:", "--duration", "1s", "--warm-up", "0s"])[1])
        fill_flags = f"--read-rate 1000 --write-rate {FILL_FACTOR * peak_debit_rate} --warm-up 0s --duration {peak_seconds / FILL_FACTOR}s --zipf 0 --hot-keys 0"
        print_steps(cluster, flags, f"restore/fill: {fill_flags}")
        print(f"restore/before: {describe_contents(cluster)}", flush=True)
        destruction_time = destroy_at_peak(cluster, archiver, flags)
    cluster.start_servers()
    output, times = experiment.run_program("restore --data-dir data --archive archive --time latest --work-dir .")
    print(f"restore: {times} s of wall/CPU time", flush=True)
    complete_time = datetime.fromisoformat(re.findall(r"acknowledged before (\S+Z)", output)[0]).timestamp()
    print(f"restore/after: {describe_contents(cluster)}; the archive lacks at most {destruction_time - complete_time:.2f} s", flush=True)


def describe_contents(cluster: Cluster) -> str:
    return " ".join(f"{name} {sum_over_shards(cluster, name)}" for name in ("key_count", "hold_count", "request_id_count"))
