#!/usr/bin/env python3
"""Times the operations of the leasekv program on a loaded cluster, and prints seconds of wall/CPU time for each.

The groups run in the order given:

  idle         cores that the nodes and the supervisor use without load
  queries      the commands that modify nothing, and those that only edit files
  leaders      transfer and drain
  restart      restart --all
  backup-load  latency at peak load without a backup, and with one backup after another
  backup       backup and backup verify
  recover      recover, after three machines have lost their data
  members      member add, remove, replace, grow and move
  restore      config, certs, init and restore of a second cluster; needs backup, and stops the first cluster
  check        check, on the history of one chaos scenario
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster import REPLICA_COUNT, Cluster, compute_cores, format_cpus, read_usage
from measure import PROGRAM_DIRECTORY, list_nodes, run_load

IDLE_SECONDS = 5
MACHINES = [f"m{number}" for number in range(1, REPLICA_COUNT + 1)]


@dataclass
class Experiment:
    cluster: Cluster
    key_count: int
    load_seconds: int
    backup_cpus: str

    @property
    def backup_directory(self) -> Path:
        return self.cluster.work_directory / "backup"

    @property
    def uses_tls(self) -> bool:
        return self.cluster.system == "leasekv-tls"

    def run_program(self, arguments: str, cpus: str | None = None) -> tuple[str, str]:
        """Returns the output, and the wall and CPU time as text."""
        with tempfile.TemporaryFile("w+") as output:
            start_time = time.monotonic()
            command = [*(["taskset", "-c", cpus] if cpus else []), self.cluster.server_program, *arguments.split()]
            process = subprocess.Popen(command, stdout=output, stderr=output, cwd=self.cluster.work_directory)
            _, status, usage = os.wait4(process.pid, 0)
            wall_seconds, process.returncode = time.monotonic() - start_time, os.waitstatus_to_exitcode(status)
            output.seek(0)
            text = output.read()
        if process.returncode != 0:
            raise RuntimeError(f"leasekv {arguments}: expected status 0, actual {process.returncode}: {text[-600:]}")
        return text, f"{wall_seconds:.2f}/{usage.ru_utime + usage.ru_stime:.2f}"

    def time_program(self, name: str, arguments: str) -> str:
        output, times = self.run_program(f"{name} {arguments}")
        print(f"{name}: {times}", flush=True)
        return output

    def time_operation(self, name: str, arguments: str = "") -> None:
        self.time_program(name, f"{arguments} --data-dir {self.cluster.data_directory}")

    def load_keys(self) -> None:
        run_load(self.cluster, ["--keys", str(self.key_count), "--duration", "1s", "--warm-up", "0s"])


def measure_idle(experiment: Experiment) -> None:
    assert experiment.cluster.process is not None
    process_ids = [experiment.cluster.process.pid, *experiment.cluster.list_process_ids()]
    first = read_usage(process_ids)
    time.sleep(IDLE_SECONDS)
    print(f"idle: {compute_cores(first, read_usage(process_ids)):.2f} cores", flush=True)


def measure_queries(experiment: Experiment) -> None:
    experiment.time_program("version", "")
    for name in ("status", "member list", "recover"):
        experiment.time_operation(name)
    if experiment.uses_tls:
        experiment.time_operation("certs status")
        experiment.time_operation("user add", "payments read-write")
        experiment.time_operation("user list")
        experiment.time_operation("user rotate", "payments")
        experiment.time_operation("user remove", "payments")


def measure_leaders(experiment: Experiment) -> None:
    experiment.time_operation("transfer --shard 0")
    experiment.time_operation("transfer --all --to-machine m2")
    experiment.time_operation("transfer --all --to-preferred")
    experiment.time_operation("drain m2")
    experiment.time_operation("drain m2 --undo")


def measure_restart(experiment: Experiment) -> None:
    experiment.time_operation("restart --all")


def measure_backup_under_load(experiment: Experiment) -> None:
    cluster, stop_event = experiment.cluster, threading.Event()
    flags = ["--keys", str(experiment.key_count), "--duration", f"{experiment.load_seconds}s", "--warm-up", "1s"]
    print(f"peak: {run_load(cluster, flags)[1]}", flush=True)

    def repeat_backup() -> list[str]:
        times = []
        while not stop_event.is_set():
            arguments = f"backup --data-dir {cluster.data_directory} --output repeated-backup"
            times.append(experiment.run_program(arguments, experiment.backup_cpus)[1])
            shutil.rmtree(cluster.work_directory / "repeated-backup")
        return times

    with ThreadPoolExecutor() as executor:
        backups = executor.submit(repeat_backup)
        try:
            summary = run_load(cluster, flags)[1]
        finally:
            stop_event.set()
    print(f"peak with {len(backups.result())} backups, the last {backups.result()[-1]}: {summary}", flush=True)


def measure_backup(experiment: Experiment) -> None:
    experiment.time_operation("backup", f"--output {experiment.backup_directory}")
    experiment.time_program("backup verify", str(experiment.backup_directory))


def measure_recover(experiment: Experiment) -> None:
    cluster = experiment.cluster
    node_count = len(list_nodes(cluster))
    cluster.replace_with_empty_nodes([node for machine in MACHINES[:3] for node in list_nodes(cluster, machine)])
    while len(list_nodes(cluster)) < node_count:
        time.sleep(0.5)
    for directory in cluster.work_directory.glob("wiped-*"):
        shutil.rmtree(directory)
    experiment.time_operation("recover --force")


def measure_members(experiment: Experiment) -> None:
    experiment.time_operation("member replace", "--node 1 m6=127.0.0.1")
    experiment.time_operation("member add", "--shard 1 m6")
    experiment.time_operation("member remove", f"--node {REPLICA_COUNT + 1}")
    experiment.time_operation("member move", "--from m2 m7=127.0.0.1")
    experiment.time_operation("member grow", "m8=127.0.0.1")


def measure_restore(experiment: Experiment) -> None:
    cluster = experiment.cluster
    cluster.stop_servers()
    shutil.rmtree(cluster.data_directory)
    hosts = " ".join(f"{machine}=127.0.0.1" for machine in MACHINES)
    cluster_text = experiment.time_program("config", f"{' '.join(cluster.get_shape_flags())} --tls={experiment.uses_tls} {hosts}")
    (cluster.work_directory / "second.toml").write_text(cluster_text)
    if experiment.uses_tls:
        experiment.time_program("certs", "--config second.toml")
    with contextlib.ExitStack() as stack:
        for machine in MACHINES:
            command = [cluster.server_program, "machine", "--config", "second.toml", "--name", machine, "--data-dir", machine]
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, cwd=cluster.work_directory)
            stack.enter_context(process)
            stack.callback(process.terminate)
        experiment.time_program("init", "--config second.toml")
        experiment.time_program("restore", f"--config second.toml --input {experiment.backup_directory}")


def measure_check(experiment: Experiment) -> None:
    experiment.run_program("chaos random --profile fast --duration 10s --output histories")
    experiment.time_program("check", str(next((experiment.cluster.work_directory / "histories").iterdir())))


GROUPS: dict[str, Callable[[Experiment], None]] = {
    "idle": measure_idle,
    "queries": measure_queries,
    "leaders": measure_leaders,
    "restart": measure_restart,
    "backup-load": measure_backup_under_load,
    "backup": measure_backup,
    "recover": measure_recover,
    "members": measure_members,
    "restore": measure_restore,
    "check": measure_check,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("groups", nargs="*", metavar="group", default=list(GROUPS), help="default: all")
    parser.add_argument("--keys", type=int, default=10_000_000)
    parser.add_argument("--shards", type=int, default=64)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--load-seconds", type=int, default=10, help="duration of each load of backup-load")
    parser.add_argument("--backup-cpus", default=format_cpus(0.75, 1), help="CPUs of the backups of backup-load; default: the followers'")
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--server", default=str(PROGRAM_DIRECTORY / "leasekv"), help="the leasekv program to time")
    arguments = parser.parse_args()
    if unknown_groups := set(arguments.groups) - set(GROUPS):
        parser.error(f"unknown groups: {sorted(unknown_groups)}")
    with tempfile.TemporaryDirectory(prefix="leasekv-cli-") as directory:
        system = "leasekv-tls" if arguments.tls else "leasekv"
        cluster = Cluster(system, arguments.shards, arguments.base_port, PROGRAM_DIRECTORY, Path(directory), arguments.server)
        experiment = Experiment(cluster, arguments.keys, arguments.load_seconds, arguments.backup_cpus)
        try:
            print(f"local: {cluster.start_servers():.2f}", flush=True)
            experiment.load_keys()
            for group in arguments.groups:
                GROUPS[group](experiment)
        finally:
            cluster.stop_servers()


if __name__ == "__main__":
    main()
