#!/usr/bin/env python3
"""Shows where the time of a leasekv cluster goes, and prints a few lines for each step.

A step is "NAME" or "NAME: flags of leasekv bench", as for measure.py. These names are special:

  preload   when each shard has its keys; it must be the first step
  profile   a load under perf, whose samples are grouped by role and activity
  restart   kills all nodes, and shows when each has started and when each shard has a leader
  gateways, or a label that ends with /gateways
            sends the load to the gateways of all machines
"""

import argparse
import math
import re
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path

from cluster import REPLICA_COUNT, Cluster, read_process_file, use_follower_cpus
from measure import PROGRAM_DIRECTORY, run_load

SAMPLE_SECONDS = 4
WARM_UP_SECONDS = 2
PROFILE_FREQUENCY = 499
# The first pattern that matches any frame of a kernel stack names the activity of that sample.
KERNEL_ACTIVITIES = {
    "sleeping and waking": re.compile(r"\b(schedule|__schedule|try_to_wake_up|do_epoll_wait|do_futex|hrtimer_nanosleep)\b"),
    "sockets": re.compile(r"\b(tcp_|unix_stream_|sock_|net_rx_action)"),
    "disk": re.compile(r"\b(ext4_|iomap_|blk_|io_submit|vfs_fsync|virtblk)"),
}
# A role, or the name of a machine, and its process IDs.
ProcessGroups = dict[str, list[int]]
# For each process and thread ID, the seconds on a CPU and in a run queue.
ThreadTimes = dict[tuple[int, int], tuple[float, float]]


def format_quantiles(values: Iterable[float]) -> str:
    ordered = sorted(values)
    return "/".join(f"{ordered[math.ceil(len(ordered) * share) - 1]:.2f}" for share in (0.5, 0.9, 1)) + " (50%/90%/last)"


def group_processes(cluster: Cluster) -> ProcessGroups:
    groups: ProcessGroups = {"gateways": cluster.list_gateway_process_ids(), "leaders": [], "followers": []}
    for index, process_id in enumerate(groups["gateways"]):
        groups[f"m{index + 1}"] = [process_id]
    for shard in cluster.get_status()["shards"]:
        for member in shard["members"]:
            for name in ("leaders" if member["id"] == shard["leader"] else "followers", member["machine"]):
                groups[name].append(member["status"]["process_id"])
    return groups


def read_thread_times(process_ids: list[int]) -> ThreadTimes:
    times: ThreadTimes = {}
    for process_id in process_ids:
        for path in Path(f"/proc/{process_id}/task").glob("*/schedstat"):
            if fields := read_process_file(path).split():
                times[process_id, int(path.parent.name)] = (int(fields[0]) / 1e9, int(fields[1]) / 1e9)
    return times


def read_disk_counters(directory: Path) -> list[int]:
    """Returns the fields of the kernel's Documentation/block/stat.rst."""
    device = subprocess.run(["findmnt", "-nro", "MAJ:MIN", "-T", directory], capture_output=True, text=True, check=True).stdout.strip()
    return [int(field) for field in Path(f"/sys/dev/block/{device}/stat").read_text().split()]


def format_disk_use(first: list[int], last: list[int], seconds: float) -> str:
    read_sectors, write_count, write_sectors, write_milliseconds, busy_milliseconds = (last[index] - first[index] for index in (2, 4, 6, 7, 9))
    return (
        f"  disk: busy {busy_milliseconds / 1000 / seconds:.0%}, read {read_sectors * 512 / 1e6 / seconds:.0f} MB/s, wrote {write_sectors * 512 / 1e6 / seconds:.0f} MB/s "
        f"in {write_count / seconds:.0f} writes/s of {write_milliseconds / max(write_count, 1):.2f} ms"
    )


def format_thread_use(groups: ProcessGroups, first: ThreadTimes, last: ThreadTimes, seconds: float) -> str:
    lines = []
    for name, process_ids in groups.items():
        shares = [[(end - start) / seconds for start, end in zip(first.get(key, (0, 0)), times, strict=True)] for key, times in last.items() if key[0] in process_ids]
        running, queued = max(shares)
        lines.append(
            f"  {name}: {sum(share[0] for share in shares):.2f} cores, {sum(share[1] for share in shares):.2f} threads queued; "
            f"busiest thread {running:.0%} running, {queued:.0%} queued"
        )
    return "\n".join(lines)


def sample_resources(cluster: Cluster, groups: ProcessGroups) -> str:
    process_ids = cluster.list_process_ids()
    first_disk, start_time, first = read_disk_counters(cluster.work_directory), time.monotonic(), read_thread_times(process_ids)
    time.sleep(SAMPLE_SECONDS)
    last_disk, seconds, last = read_disk_counters(cluster.work_directory), time.monotonic() - start_time, read_thread_times(process_ids)
    return format_thread_use(groups, first, last, seconds) + "\n" + format_disk_use(first_disk, last_disk, seconds)


def sample_stacks(cluster: Cluster) -> Path:
    path = cluster.work_directory / "perf.data"
    command = ["perf", "record", "-a", "-g", "-e", "cpu-clock", "-F", str(PROFILE_FREQUENCY), "-o", str(path), "sleep", str(SAMPLE_SECONDS)]
    subprocess.run(command, capture_output=True, check=True)
    return path


def format_stacks(path: Path, groups: ProcessGroups) -> str:
    text = subprocess.run(["perf", "script", "-i", path, "-F", "pid,ip,sym"], capture_output=True, text=True, check=True).stdout
    roles = {process_id: role for role in ("gateways", "leaders", "followers") for process_id in groups[role]}
    counts: dict[str, Counter[str]] = {role: Counter() for role in roles.values()}
    for sample in text.strip().split("\n\n"):
        process_id, *frames = sample.strip().splitlines()
        if role := roles.get(int(process_id)):
            kernel_stack = "\n".join(frame for frame in frames if frame.lstrip().startswith("ffff"))
            activity = next((name for name, pattern in KERNEL_ACTIVITIES.items() if pattern.search(kernel_stack)), "other kernel code")
            counts[role][activity if kernel_stack else "computing"] += 1
    return "\n".join(
        f"  {role}, cores: " + ", ".join(f"{activity} {count / PROFILE_FREQUENCY / SAMPLE_SECONDS:.2f}" for activity, count in counter.most_common())
        for role, counter in counts.items()
    )


def measure_load(cluster: Cluster, flags: list[str], records_stacks: bool) -> str:
    groups = group_processes(cluster)
    details, stack_paths = [], []

    def sample_load() -> None:
        time.sleep(WARM_UP_SECONDS)
        if records_stacks:
            stack_paths.append(sample_stacks(cluster))
        else:
            details.append(sample_resources(cluster, groups))

    result, summary = run_load(cluster, [*flags, f"--warm-up={WARM_UP_SECONDS}s"], sample_load)
    shards = sorted(result["shard_reads"], key=lambda reads: reads["p99_ns"])
    slowest = ", ".join(f"{reads['count'] / max(result['reads']['count'], 1):.1%}" for reads in shards[:-4:-1])
    quantiles = format_quantiles(reads["p99_ns"] / 1e6 for reads in shards)
    return "\n".join([
        summary,
        f"  lag p50 {result['lag']['p50_ns'] / 1e6:.2f} ms; read p99 of the shards {quantiles} ms; the slowest three have {slowest} of the reads",
        *details,
        *(format_stacks(path, groups) for path in stack_paths),
    ])


def measure_preload(cluster: Cluster, flags: list[str]) -> str:
    groups, process_ids = group_processes(cluster), cluster.list_process_ids()
    first_disk, start_time, first = read_disk_counters(cluster.work_directory), time.monotonic(), read_thread_times(process_ids)
    key_counts, end_seconds = [0] * cluster.shard_count, [0.0] * cluster.shard_count
    command = [*cluster.get_bench_command(), *flags, "--cpus", f"0-{cluster.server_cpus[0] - 1}", "--warm-up=0s", "--duration=1ms"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench, use_follower_cpus():
        is_running = True
        while is_running:
            is_running = bench.poll() is None
            for shard in range(cluster.shard_count):
                if (key_count := cluster.get_node_status(shard, 0)["replica"]["key_count"]) > key_counts[shard]:
                    key_counts[shard], end_seconds[shard] = key_count, time.monotonic() - start_time
            time.sleep(0.1)
    seconds = max(end_seconds)
    return "\n".join([
        f"{sum(key_counts)} keys, exit status {bench.returncode}; shards complete after {format_quantiles(end_seconds)} s",
        format_thread_use(groups, first, read_thread_times(process_ids), seconds),
        format_disk_use(first_disk, read_disk_counters(cluster.work_directory), seconds),
    ])


def measure_restart(cluster: Cluster) -> str:
    kill_time = time.time()
    cluster.kill_servers()
    first_disk, start_time = read_disk_counters(cluster.work_directory), time.time()
    seconds = cluster.start_servers()
    last, last_disk = read_thread_times(cluster.list_process_ids()), read_disk_counters(cluster.work_directory)

    def find_event_seconds(node_ids: Iterable[int], message: str) -> float:
        log_text = "".join((cluster.data_directory / "logs" / f"node-{node_id}.log").read_text() for node_id in node_ids)
        times = (datetime.fromisoformat(stamp).timestamp() - start_time for stamp in re.findall(f"time=(\\S+) level=INFO msg={message}", log_text))
        return min(event_seconds for event_seconds in times if event_seconds > 0)

    shards = [range(shard * REPLICA_COUNT + 1, (shard + 1) * REPLICA_COUNT + 1) for shard in range(cluster.shard_count)]
    start_seconds = [find_event_seconds([node_id], '"node started"') for node_ids in shards for node_id in node_ids]
    return "\n".join([
        f"exited in {start_time - kill_time:.1f} s, ready in {seconds:.1f} s; nodes started after {format_quantiles(start_seconds)} s",
        f"  leaders elected after {format_quantiles(find_event_seconds(node_ids, 'election-won') for node_ids in shards)} s",
        format_thread_use(group_processes(cluster), {}, last, seconds),
        format_disk_use(first_disk, last_disk, seconds),
    ])


def run_step(cluster: Cluster, step: str, common_flags: list[str]) -> str:
    label, _, flag_text = step.partition(":")
    flags, names = common_flags + flag_text.split(), label.split("/")
    if names[-1] == "gateways":
        flags += ["--gateways", ",".join(f"127.0.0.1:{port}" for port in cluster.gateway_ports)]
    if names[0] == "preload":
        return f"{label}: {measure_preload(cluster, flags)}"
    if names[0] == "restart":
        return f"{label}: {measure_restart(cluster)}"
    return f"{label}: {measure_load(cluster, flags, records_stacks=names[0] == 'profile')}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("steps", nargs="+", metavar="step")
    parser.add_argument("--flags", default="", help='flags of every load, such as --flags="--keys 1000000"')
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--base-port", type=int, default=7000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="leasekv-breakdown-") as directory:
        cluster = Cluster("leasekv", arguments.shards, arguments.base_port, PROGRAM_DIRECTORY, Path(directory), str(PROGRAM_DIRECTORY / "leasekv"))
        try:
            print(f"{cluster.shard_count} shards: ready in {cluster.start_servers():.1f} s", flush=True)
            for step in arguments.steps:
                print(run_step(cluster, step, arguments.flags.split()), flush=True)
        finally:
            cluster.stop_servers()


if __name__ == "__main__":
    main()
