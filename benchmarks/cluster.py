"""Starts one system under test on loopback, and reads the resource use of its processes."""

import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

SYSTEMS = ("leasekv", "leasekv-quorum", "leasekv-tls", "valkey-everysec", "valkey-always", "etcd")
REPLICA_COUNT = 5
READY_TIMEOUT_SECONDS = 300
SAMPLE_INTERVAL_SECONDS = 0.5


@dataclass
class Cluster:
    system: str
    shard_count: int
    base_port: int
    program_directory: Path
    work_directory: Path
    # The leasekv that runs the nodes, which may be older than the bench.
    server_program: str
    # The servers get this many of the highest CPUs. With 0, leasekv local chooses the upper three quarters.
    server_cpu_count: int = 0
    process: subprocess.Popen[bytes] | None = None

    @property
    def data_directory(self) -> Path:
        return self.work_directory / "data"

    @property
    def server_cpus(self) -> range:
        cpu_count = os.cpu_count() or 1
        return range(cpu_count - self.server_cpu_count if self.server_cpu_count else cpu_count // 4, cpu_count)

    def get_program(self, name: str) -> str:
        return str(self.program_directory / name)

    def get_shape_flags(self) -> list[str]:
        return f"--shards {self.shard_count} --replicas {REPLICA_COUNT} --base-port {self.base_port}".split()

    def get_server_command(self) -> list[str]:
        taskset = ["taskset", "-c", f"{self.server_cpus[0]}-{self.server_cpus[-1]}"]
        local = [*(taskset if self.server_cpu_count else []), self.server_program, "local"]
        peers = [*taskset, self.get_program("peers")]
        return {
            "leasekv": local,
            "leasekv-quorum": [*local, "--read-mode", "quorum"],
            "leasekv-tls": [*local, "--tls"],
            "valkey-everysec": [*peers, "valkey", "--appendfsync", "everysec"],
            "valkey-always": [*peers, "valkey", "--appendfsync", "always"],
            "etcd": [*peers, "etcd", "--program", self.get_program("etcd")],
        }[self.system] + [*self.get_shape_flags(), "--data-dir", str(self.data_directory)]

    def get_bench_command(self) -> list[str]:
        if self.system == "etcd":
            return [self.get_program("peers"), "etcd-bench", *self.get_shape_flags()]
        security_flags = ["--security-dir", str(self.data_directory / "security")] if self.system == "leasekv-tls" else []
        return [self.get_program("leasekv"), "bench", "--address", f"127.0.0.1:{self.base_port}", *security_flags]

    def start_servers(self, *flags: str) -> float:
        """Returns the seconds until the line that starts with "ready"."""
        log_path, start_time = self.work_directory / "server.log", time.monotonic()
        with log_path.open("wb") as log:
            self.process = subprocess.Popen([*self.get_server_command(), *flags], stdout=log, stderr=log)
        while b"\nready" not in b"\n" + log_path.read_bytes():
            if self.process.poll() is not None or time.monotonic() - start_time > READY_TIMEOUT_SECONDS:
                raise RuntimeError(f"{self.system} did not become ready: {log_path.read_text()[-500:]}")
            time.sleep(0.05)
        return time.monotonic() - start_time

    def stop_servers(self) -> None:
        if self.process is not None:
            self.process.terminate()
            self.process.wait()

    def kill_servers(self) -> None:
        """The kernel kills the nodes with their supervisor. They hold the directory's lock until they have exited."""
        assert self.process is not None
        self.process.kill()
        self.process.wait()
        subprocess.run(["flock", self.data_directory, "true"], check=True)

    def list_process_ids(self) -> list[int]:
        assert self.process is not None
        paths = Path(f"/proc/{self.process.pid}/task").glob("*/children")
        return [int(word) for path in paths for word in read_process_file(path).split()]

    def list_gateway_process_ids(self) -> list[int]:
        """Orders them by the name of their machine."""
        commands = {process_id: read_process_file(Path(f"/proc/{process_id}/cmdline")) for process_id in self.list_process_ids()}
        return sorted((process_id for process_id, command in commands.items() if "\0gateway\0" in command), key=commands.__getitem__)

    def get_status(self) -> dict[str, Any]:
        command = [self.server_program, "status", "--json", "--data-dir", str(self.data_directory)]
        return json.loads(subprocess.run(command, capture_output=True, check=False).stdout)

    def get_node_status(self, shard: int, replica: int) -> dict[str, Any]:
        """Queries one node's admin port, which costs far less than get_status."""
        with urllib.request.urlopen(f"http://127.0.0.1:{self.admin_ports[shard * REPLICA_COUNT + replica]}/v1/status") as response:
            return json.load(response)

    @cached_property
    def admin_ports(self) -> list[int]:
        shards = tomllib.loads((self.data_directory / "cluster.toml").read_text())["shard"]
        return [node["admin_port"] for shard in shards for node in shard["nodes"]]

    @cached_property
    def gateway_ports(self) -> range:
        first_port = tomllib.loads((self.data_directory / "cluster.toml").read_text())["gateway_port"]
        return range(first_port, first_port + REPLICA_COUNT)

    def sum_gateway_counter(self, name: str) -> int:
        total = 0
        for port in self.gateway_ports:
            with socket.create_connection(("127.0.0.1", port)) as connection:
                connection.sendall(b"INFO gateway\r\nQUIT\r\n")
                total += sum(int(line.partition(":")[2]) for line in connection.makefile() if line.startswith(f"{name}:"))
        return total

    def replace_with_empty_nodes(self, nodes: list[dict[str, Any]]) -> None:
        """Kills nodes and moves their directories away while the supervisor is paused."""
        assert self.process is not None
        self.process.send_signal(signal.SIGSTOP)
        try:
            for node in nodes:
                os.kill(node["process_id"], signal.SIGKILL)
            for node in nodes:
                shutil.move(node["data_dir"], self.work_directory / f"wiped-{node['process_id']}")
        finally:
            self.process.send_signal(signal.SIGCONT)


def format_cpus(start_fraction: float, end_fraction: float) -> str:
    cpu_count = os.cpu_count() or 1
    first = int(cpu_count * start_fraction)
    return f"{first}-{max(first, int(cpu_count * end_fraction) - 1)}"


@contextmanager
def use_follower_cpus() -> Iterator[None]:
    """Keeps this thread and its new children off the CPUs of the generator and the leaders."""
    allowed = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, allowed[len(allowed) * 3 // 4 :])
    try:
        yield
    finally:
        os.sched_setaffinity(0, allowed)


def read_process_file(path: Path) -> str:
    """Returns an empty string if the process has exited."""
    try:
        return path.read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


@dataclass
class Usage:
    wall_time: float
    process_seconds: dict[int, float]
    max_resident_bytes: int
    # The time for which this virtual machine's CPUs were runnable while its host ran something else.
    steal_seconds: float
    # For each CPU, the time in which it was idle. Withheld time counts as busy, unless it delayed a wake-up.
    unused_seconds: list[float]
    context_switch_count: int

    @property
    def cpu_seconds(self) -> float:
        return sum(self.process_seconds.values())


def read_usage(process_ids: list[int]) -> Usage:
    """Reads the user and system time of the processes, which excludes kernel threads, and the times of the CPUs."""
    max_page_count, wall_time, tick_rate = 0, time.time(), os.sysconf("SC_CLK_TCK")
    host_fields = {fields[0]: fields[1:] for fields in map(str.split, Path("/proc/stat").read_text().splitlines())}
    process_seconds = {}
    for process_id in process_ids:
        # These are the fields of proc_pid_stat(5) from the third on.
        if fields := read_process_file(Path(f"/proc/{process_id}/stat")).rpartition(")")[2].split():
            process_seconds[process_id] = (int(fields[11]) + int(fields[12])) / tick_rate
            max_page_count = max(max_page_count, int(fields[21]))
    idle, iowait, steal = 3, 4, 7
    unused_seconds = [sum(int(host_fields[f"cpu{cpu}"][index]) for index in (idle, iowait)) / tick_rate for cpu in range(os.cpu_count() or 1)]
    resident_bytes, steal_seconds = max_page_count * os.sysconf("SC_PAGESIZE"), int(host_fields["cpu"][steal]) / tick_rate
    return Usage(wall_time, process_seconds, resident_bytes, steal_seconds, unused_seconds, int(host_fields["ctxt"][0]))


def compute_cores(first: Usage, last: Usage) -> float:
    return (last.cpu_seconds - first.cpu_seconds) / (last.wall_time - first.wall_time)


def compute_process_cores(first: Usage, last: Usage, process_ids: list[int]) -> float:
    return sum(last.process_seconds.get(key, 0) - first.process_seconds.get(key, 0) for key in process_ids) / (last.wall_time - first.wall_time)


def compute_busy_cores(first: Usage, last: Usage, cpus: range) -> float:
    """Includes everything that ran on cpus, such as interrupts and kernel threads."""
    return len(cpus) - sum(last.unused_seconds[cpu] - first.unused_seconds[cpu] for cpu in cpus) / (last.wall_time - first.wall_time)


def compute_stolen_cores(first: Usage, last: Usage) -> float:
    return (last.steal_seconds - first.steal_seconds) / (last.wall_time - first.wall_time)


class UsageSampler(threading.Thread):
    """Samples on the last CPU, which neither the generator nor a leader uses."""

    def __init__(self, process_ids: list[int]) -> None:
        super().__init__(daemon=True)
        self.process_ids = process_ids
        self.samples: list[Usage] = []
        self.stop_event = threading.Event()

    def run(self) -> None:
        os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
        while not self.stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            self.samples.append(read_usage(self.process_ids))
