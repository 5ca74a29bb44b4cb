#!/usr/bin/env python3
"""Starts one system on an empty directory, runs steps on it, and prints one line for each.

A step is "NAME" or "NAME: flags of leasekv bench". A suffix such as "/label" only labels the line. These names are special:

  idle      CPU use and hint traffic without load
  gateways  a load through the gateways of all machines
  memory    table memory of the nodes
  preload   a load that reports the creation of its keys separately
  restart   kills all nodes, and times the next start until every shard serves
  wipe      a load during which the nodes of one machine are killed and return empty
  transfer  a load during which a quarter of the shards hand over, once a second
  kill      a load during which a quarter of the leaders are killed, every six seconds
  grow, shrink
            a load through the gateways, or of the Go client, while the shard count rises by a quarter, or returns
  service-kill, service-pause
            a load through the gateways of four machines, while the fifth's is killed, or paused for two seconds
  <number>  a load of that many reads a second, and a sixteenth as many writes
"""

import argparse
import contextlib
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Any

from cluster import (
    REPLICA_COUNT,
    SYSTEMS,
    Cluster,
    UsageSampler,
    compute_busy_cores,
    compute_cores,
    compute_process_cores,
    compute_stolen_cores,
    format_cpus,
    read_usage,
    use_follower_cpus,
)

PROGRAM_DIRECTORY = Path(__file__).resolve().parent.parent / "bin"
IDLE_SECONDS = 5
WIPE_DELAY_SECONDS = 4
RESIZE_DELAY_SECONDS = 2
WIPED_MACHINE = "m1"
ROUND_COUNT = 4
SERVICE_FAULT_SECONDS = 2
Result = dict[str, Any]


def format_milliseconds(*nanoseconds: float) -> str:
    return "/".join(f"{value / 1e6:.{2 if value < 1e7 else 0}f}" for value in nanoseconds)


def run_load(cluster: Cluster, flags: list[str], inject_fault: Callable[[], None] | None = None) -> tuple[Result, str]:
    """Returns the bench's result and a summary of it. inject_fault runs beside the bench, and ends one with --duration=0."""
    sampler = UsageSampler(cluster.list_process_ids())
    sampler.start()
    command = [*cluster.get_bench_command(), "--json", "--cpus", format_cpus(0, 0.25), *flags]
    with tempfile.TemporaryFile() as output, tempfile.TemporaryFile() as log:
        with subprocess.Popen(command, stdout=output, stderr=log) as bench:
            if inject_fault is not None:
                wait_for_debits(cluster, bench)
                with use_follower_cpus():
                    inject_fault()
                if "--duration=0" in flags:
                    bench.send_signal(signal.SIGINT)
        sampler.stop_event.set()
        output.seek(0)
        log.seek(0)
        text, log_text = output.read(), log.read().decode()
    if not text:
        raise RuntimeError(f"the bench exited with status {bench.returncode}: {log_text[-300:]}")
    result = json.loads(text)
    return result, summarize_load(cluster, result, sampler)


def wait_for_debits(cluster: Cluster, bench: subprocess.Popen[bytes]) -> None:
    """The first debit marks the end of the preload. Querying one node does not disturb the load."""

    def count_request_ids() -> int:
        return int(cluster.get_node_status(0, 0)["replica"]["request_id_count"])

    previous_count = count_request_ids()
    while count_request_ids() == previous_count and bench.poll() is None:
        time.sleep(0.2)


def summarize_load(cluster: Cluster, result: Result, sampler: UsageSampler) -> str:
    start = datetime.fromisoformat(result["start_time"]).timestamp() + result["options"]["warm_up_ns"] / 1e9
    samples = [sample for sample in sampler.samples if start <= sample.wall_time <= start + result["duration_ns"] / 1e9]
    reads, writes = result["reads"], result["writes"]
    parts = [
        f"read {format_milliseconds(reads['p50_ns'], reads['p99_ns'], reads['p99_9_ns'])}",
        f"write {format_milliseconds(writes['p50_ns'], writes['p99_ns'])}",
        f"lag {format_milliseconds(result['lag']['p99_ns'])}",
    ]
    # A process that exits takes its CPU time out of the sum.
    if len(samples) > 1 and all(first.cpu_seconds <= second.cpu_seconds for first, second in zip(samples, samples[1:])):
        first, last = samples[0], samples[-1]
        gateway_cores = compute_process_cores(first, last, cluster.list_gateway_process_ids())
        parts.append(f"cores {compute_busy_cores(first, last, cluster.server_cpus):.1f}")
        parts.append(f"(nodes {compute_cores(first, last) - gateway_cores:.1f} gateways {gateway_cores:.1f})")
        parts.append(f"switches {(last.context_switch_count - first.context_switch_count) / (last.wall_time - first.wall_time) / 1000:.0f}k/s")
        parts.append(f"rss {max(sample.max_resident_bytes for sample in samples) >> 20}M")
    if len(samples) > 1:
        parts.append(f"steal {compute_stolen_cores(samples[0], samples[-1]):.1f}")
    if (refusals := result["write_refusals"])["count"]:
        parts.append(f"{refusals['count']} refusals {format_milliseconds(refusals['p50_ns'], refusals['p99_ns'])}")
    if result["failures"]:
        parts.append(f"FAILED {reads['failed']} reads, {writes['failed']} writes {result['failures']}")
    if result["violation_counts"]:
        parts.append(f"VIOLATIONS {result['violation_counts']}")
    if not result["is_complete"]:
        parts.append("INCOMPLETE")
    return " ".join(parts)


def list_nodes(cluster: Cluster, machine: str | None = None) -> list[Result]:
    members = [member for shard in cluster.get_status()["shards"] for member in shard["members"]]
    return [member["status"] | member["status"]["replica"] for member in members if "status" in member and machine in (None, member["machine"])]


def sum_over_shards(cluster: Cluster, name: str) -> int:
    """Sums each shard's highest value of a status field, so that a shard without a leader counts too."""
    shards = cluster.get_status()["shards"]
    return sum(max(member["status"]["replica"][name] for member in shard["members"] if "status" in member) for shard in shards)


def measure_load(cluster: Cluster, flags: list[str]) -> str:
    if not cluster.system.startswith("leasekv"):
        return run_load(cluster, flags)[1]
    previous_term_sum, previous_id_count = sum_over_shards(cluster, "term"), sum_over_shards(cluster, "request_id_count")
    previous_sequenced_count = cluster.sum_gateway_counter("sequenced_writes")
    result, summary = run_load(cluster, flags)
    if sequenced_count := cluster.sum_gateway_counter("sequenced_writes") - previous_sequenced_count:
        summary += f" sequenced {sequenced_count / 1000:.0f}k"
    if result["failures"]:
        load_seconds = (result["options"]["warm_up_ns"] + result["duration_ns"]) / 1e9
        summary += f" applied {(sum_over_shards(cluster, 'request_id_count') - previous_id_count) / load_seconds:.0f} debits/s"
    return summary + format_elections(sum_over_shards(cluster, "term") - previous_term_sum)


def measure_gateways(cluster: Cluster, flags: list[str]) -> str:
    names = ("shared_reads", "answered_reads")
    previous_counts = [cluster.sum_gateway_counter(name) for name in names]
    summary = measure_load(cluster, [*flags, "--gateways", ",".join(f"127.0.0.1:{port}" for port in cluster.gateway_ports)])
    shared_count, read_count = (cluster.sum_gateway_counter(name) - previous for name, previous in zip(names, previous_counts, strict=True))
    return f"{summary} shared {shared_count / max(read_count, 1):.1%}"


def measure_service_fault(cluster: Cluster, flags: list[str], fault_signal: signal.Signals) -> str:
    def inject_fault() -> None:
        time.sleep(SERVICE_FAULT_SECONDS)
        descriptor = os.pidfd_open(cluster.list_gateway_process_ids()[0])
        signal.pidfd_send_signal(descriptor, fault_signal)
        time.sleep(SERVICE_FAULT_SECONDS)
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)
        os.close(descriptor)

    previous_term_sum = sum_over_shards(cluster, "term")
    gateways = ",".join(f"127.0.0.1:{port}" for port in cluster.gateway_ports[1:])
    result, summary = run_load(cluster, [*flags, "--warm-up", "1s", "--gateways", gateways], inject_fault)
    longest = format_milliseconds(result["reads"]["max_ns"], result["writes"]["max_ns"])
    return f"longest read/write {longest}; {summary}{format_elections(sum_over_shards(cluster, 'term') - previous_term_sum)}"


def format_elections(election_count: int) -> str:
    return f" ELECTIONS {election_count}" if election_count else ""


def measure_preload(cluster: Cluster, flags: list[str]) -> str:
    """Reads the terms during the warm-up, which separates the elections of the preload from those of the load."""
    term_sums = [sum_over_shards(cluster, "term")]
    result, summary = run_load(cluster, flags, lambda: term_sums.append(sum_over_shards(cluster, "term")))
    return (
        f"{result['preloaded_keys']} keys in {result['preload_duration_ns'] / 1e9:.0f} s with {term_sums[1] - term_sums[0]} elections; "
        f"{summary}{format_elections(sum_over_shards(cluster, 'term') - term_sums[1])}"
    )


def measure_idle(cluster: Cluster, _: list[str]) -> str:
    def sum_counter(name: str) -> int:
        return sum(node["counters"][name] for node in list_nodes(cluster))

    time.sleep(2)
    start_count, start_size = sum_counter("hint_sent_messages"), sum_counter("hint_sent_bytes")
    process_ids = cluster.list_process_ids()
    first = read_usage(process_ids)
    time.sleep(IDLE_SECONDS)
    last = read_usage(process_ids)
    return (
        f"cores {compute_cores(first, last):.2f} rss {last.max_resident_bytes >> 20}M; hint messages: {start_count} "
        f"({start_size} bytes) since the start, {sum_counter('hint_sent_messages') - start_count} while idle"
    )


def measure_memory(cluster: Cluster, _: list[str]) -> str:
    nodes = list_nodes(cluster)
    totals = {name: sum(node[name] for node in nodes) for name in ("memory_bytes", "key_count", "request_id_count")}
    return " ".join(f"{name} {total // len(nodes)}" for name, total in totals.items()) + " (mean of the nodes)"


def measure_restart(cluster: Cluster, _: list[str]) -> str:
    start_time = time.monotonic()
    cluster.kill_servers()
    start_seconds = cluster.start_servers()
    elapsed_seconds = time.monotonic() - start_time
    return f"{elapsed_seconds:.1f} s from the kill, {start_seconds:.1f} s from the start, with {sum_over_shards(cluster, 'request_id_count')} request IDs"


def measure_wipe(cluster: Cluster, flags: list[str]) -> str:
    """The keys must exist already, and --duration must outlast the catch-up."""
    shards = cluster.get_status()["shards"]
    nodes = list_nodes(cluster, WIPED_MACHINE)
    wiped_ids = {node["id"] for node in nodes}
    catch_up_seconds = 0.0

    def inject_fault() -> None:
        nonlocal catch_up_seconds
        time.sleep(WIPE_DELAY_SECONDS)
        start_time = time.monotonic()
        cluster.replace_with_empty_nodes(nodes)
        while sum(not node["is_recovering"] and node["key_count"] > 0 for node in list_nodes(cluster, WIPED_MACHINE)) < len(nodes):
            time.sleep(2)
        catch_up_seconds = time.monotonic() - start_time

    result, summary = run_load(cluster, flags, inject_fault)
    p99s = [result["shard_reads"][shard["shard"]]["p99_ns"] for shard in shards if shard["leader"] not in wiped_ids]
    return (
        f"caught up in {catch_up_seconds:.0f} s; read p99 of the {len(p99s)} shards that kept their leader, "
        f"median/worst {format_milliseconds(statistics.median(p99s), max(p99s))}; all shards: {summary}"
    )


def measure_resize(cluster: Cluster, flags: list[str], shard_count: int) -> str:
    """A pause lasts from the proposal of a release until the mover learns of the activation."""
    command = [cluster.server_program, "shard", "resize", str(shard_count), "--retire-after=0", "--timeout=4m", "--data-dir", str(cluster.data_directory)]
    output, elapsed_seconds = "", 0.0

    def resize_cluster() -> None:
        nonlocal output, elapsed_seconds
        time.sleep(RESIZE_DELAY_SECONDS)
        start_time = time.monotonic()
        output = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout
        elapsed_seconds = time.monotonic() - start_time

    if "client" not in flags:
        flags = [*flags, "--gateways", ",".join(f"127.0.0.1:{port}" for port in cluster.gateway_ports)]
    result, summary = run_load(cluster, [*flags, f"--warm-up={RESIZE_DELAY_SECONDS}s", "--duration=0"], resize_cluster)
    if "the slots are spread" not in output:
        return f"INCOMPLETE: {output[-300:]}; {summary}"
    pauses = [int(pause) for pause in re.findall(r"paused for (\d+) ms", output)]
    moves = [(float(size), float(seconds)) for size, seconds in re.findall(r"([\d.]+) MiB in ([\d.]+) s", output)]
    rate = sum(size for size, _ in moves) / max(sum(seconds for _, seconds in moves), 0.1)
    return (
        f"{shard_count} shards in {elapsed_seconds:.0f} s; {len(moves)} moves at {rate:.1f} MiB/s, {output.count('starting again')} retried, "
        f"pause median/worst {statistics.median(pauses):.0f}/{max(pauses)}; "
        f"longest read/write {format_milliseconds(result['reads']['max_ns'], result['writes']['max_ns'])}; {summary}"
    )


def measure_leader_changes(cluster: Cluster, flags: list[str], change_leaders: Callable[[Cluster, list[int]], None], period: float) -> str:
    """Unlike leasekv chaos, this keeps the checker's traffic and the fault injection off the generator's CPUs."""
    shards = list(range(max(1, cluster.shard_count // 4)))
    change_times: list[float] = []

    def inject_fault() -> None:
        time.sleep(2)
        for _ in range(ROUND_COUNT):
            change_times.append(time.time())
            change_leaders(cluster, shards)
            time.sleep(max(0, change_times[-1] + period - time.time()))

    result, summary = run_load(cluster, [*flags, "--warm-up", "2s", "--duration", f"{ROUND_COUNT * period + 0.5}s"], inject_fault)
    origin = datetime.fromisoformat(result["start_time"]).timestamp()

    def find_longest_gap(shard: int, change_time: float) -> int:
        start_ns, end_ns = (change_time - origin) * 1e9, (change_time + period - origin) * 1e9
        gaps = [gap for gap in result["gaps"] or [] if gap["shard"] == shard and gap["end_ns"] >= start_ns and gap["start_ns"] < end_ns]
        return max((gap["end_ns"] - gap["start_ns"] for gap in gaps), default=0)

    longest = [find_longest_gap(shard, change_time) for shard in shards for change_time in change_times]
    p99s = [reads["p99_ns"] for reads in result["shard_reads"][len(shards) :]]
    return (
        f"{len(longest)} gaps, median/worst {format_milliseconds(statistics.median(longest), max(longest))}; "
        f"other shards' read p99 {format_milliseconds(statistics.median(p99s), max(p99s))}; all: {summary}"
    )


def transfer_leaders(cluster: Cluster, shards: list[int]) -> None:
    command = [cluster.server_program, "transfer", "--data-dir", str(cluster.data_directory), "--shard", ",".join(map(str, shards))]
    subprocess.run(command, capture_output=True, check=True)


def kill_leaders(cluster: Cluster, shards: list[int]) -> None:
    nodes = [cluster.get_node_status(shard, replica) for shard in shards for replica in range(REPLICA_COUNT)]
    for node in nodes:
        if node["replica"]["role"] == "leader":
            os.kill(node["process_id"], signal.SIGKILL)


def run_step(cluster: Cluster, step: str, common_flags: list[str], override_flags: list[str]) -> str:
    label, _, flag_text = step.partition(":")
    name = label.partition("/")[0]
    flags = common_flags + flag_text.split()
    if name.isdigit():
        flags += ["--read-rate", name, "--write-rate", str(int(name) // 16)]
    special_steps: dict[str, Callable[[Cluster, list[str]], str]] = {
        "idle": measure_idle,
        "gateways": measure_gateways,
        "memory": measure_memory,
        "preload": measure_preload,
        "restart": measure_restart,
        "wipe": measure_wipe,
        "grow": partial(measure_resize, shard_count=cluster.shard_count + max(1, cluster.shard_count // 4)),
        "shrink": partial(measure_resize, shard_count=cluster.shard_count),
        "transfer": partial(measure_leader_changes, change_leaders=transfer_leaders, period=1),
        "kill": partial(measure_leader_changes, change_leaders=kill_leaders, period=6),
        "service-kill": partial(measure_service_fault, fault_signal=signal.SIGKILL),
        "service-pause": partial(measure_service_fault, fault_signal=signal.SIGSTOP),
    }
    return f"{label}: {special_steps.get(name, measure_load)(cluster, flags + override_flags)}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("system", choices=SYSTEMS)
    parser.add_argument("steps", nargs="+", metavar="step")
    parser.add_argument("--flags", default="", help='flags of every load, such as --flags="--keys 1000000"')
    parser.add_argument("--override", default="", help='flags that replace those of the steps, such as --override="--duration 2s"')
    parser.add_argument("--rounds", type=int, default=1, help="number of passes over the steps")
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--server", default=str(PROGRAM_DIRECTORY / "leasekv"), help="leasekv program of the nodes")
    parser.add_argument("--server-cpus", type=int, default=0, help="confine all servers to this many CPUs")
    arguments = parser.parse_args()
    is_correct = True
    with tempfile.TemporaryDirectory(prefix="leasekv-measure-") as directory:
        cluster = Cluster(arguments.system, arguments.shards, arguments.base_port, PROGRAM_DIRECTORY, Path(directory), arguments.server, arguments.server_cpus)
        try:
            print(f"{cluster.system}, {cluster.shard_count} shards: ready in {cluster.start_servers():.1f} s", flush=True)
            for step in arguments.steps * arguments.rounds:
                line = run_step(cluster, step, arguments.flags.split(), arguments.override.split())
                is_correct = is_correct and "VIOLATIONS" not in line and "INCOMPLETE" not in line
                print(line, flush=True)
        finally:
            cluster.stop_servers()
    return 0 if is_correct else 1


if __name__ == "__main__":
    sys.exit(main())
