#!/usr/bin/env python3
"""Times the operations of the leasekv program on a loaded cluster, and prints seconds of wall/CPU time for each.

The groups run in the order given:

  idle         cores that the nodes and the supervisor use without load
  queries      the commands that modify nothing
  security     with --tls: user and certs, including the replacement of the authority
  leaders      transfer and drain
  restart      restart of one machine and of all
  backup-load  latency at peak load without a backup, and with one backup after another
  backup       backup and backup verify
  import       import of a CSV file of --rows further keys with limits, and export
  observe      chaos observe for 2 s, with the check of its history
  faults       local on the loaded directory, now with --enable-faults; every fault; node
  recover      recover, after three machines have lost their data
  members      member add, remove, replace, cancel, resume, grow and move
  restore      config, certs, init and restore of a second cluster; needs backup, and stops the first cluster
  check        chaos, check and demo, which start their own clusters; stops the first cluster
"""

import argparse
import contextlib
import os
import shutil
import signal
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster import READY_TIMEOUT_SECONDS, REPLICA_COUNT, Cluster, compute_cores, format_cpus, read_usage
from measure import PROGRAM_DIRECTORY, list_nodes, run_load

IDLE_SECONDS = 5
MACHINES = [f"m{number}" for number in range(1, REPLICA_COUNT + 1)]


@dataclass
class Experiment:
    cluster: Cluster
    key_count: int
    row_count: int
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

    def try_operation(self, arguments: str) -> bool:
        """Returns whether the exit status was 0."""
        command = [self.cluster.server_program, *arguments.split(), "--data-dir", str(self.cluster.data_directory)]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def load_keys(self) -> None:
        start_time = time.monotonic()
        run_load(self.cluster, ["--keys", str(self.key_count), "--duration", "1s", "--warm-up", "0s"])
        print(f"bench --duration 1s: {time.monotonic() - start_time:.2f}", flush=True)


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + READY_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise RuntimeError(f"expected within {READY_TIMEOUT_SECONDS} s that {description}")
        time.sleep(0.01)


def measure_idle(experiment: Experiment) -> None:
    assert experiment.cluster.process is not None
    process_ids = [experiment.cluster.process.pid, *experiment.cluster.list_process_ids()]
    first = read_usage(process_ids)
    time.sleep(IDLE_SECONDS)
    print(f"idle: {compute_cores(first, read_usage(process_ids)):.2f} cores", flush=True)


def measure_queries(experiment: Experiment) -> None:
    for name in ("version", "help", "chaos list", *(f"completion {shell}" for shell in ("bash", "fish", "powershell", "zsh"))):
        experiment.time_program(name, "")
    for name in ("status", "status --nodes", "status --json", "member list", "recover"):
        experiment.time_operation(name)


def measure_security(experiment: Experiment) -> None:
    if not experiment.uses_tls:
        return
    experiment.time_operation("certs status")
    experiment.time_operation("user add", "payments read-write")
    experiment.time_operation("user list")
    experiment.time_operation("user set-role", "payments read-only")
    for name in ("user rotate", "user revoke-previous", "user remove"):
        experiment.time_operation(name, "payments")
    for name in ("certs add-authority", "certs --renew", "certs remove-old-authorities"):
        experiment.time_operation(name)
        wait_until(f"the nodes load the files of {name}", lambda: experiment.try_operation("certs status"))


def measure_leaders(experiment: Experiment) -> None:
    experiment.time_operation("transfer --shard 0")
    experiment.time_operation("transfer --all --to-machine m2")
    experiment.time_operation("transfer --all --to-preferred")
    experiment.time_operation("drain m2")
    experiment.time_operation("drain m2 --undo")


def measure_restart(experiment: Experiment) -> None:
    experiment.time_operation("restart m2")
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


def measure_import(experiment: Experiment) -> None:
    with (experiment.cluster.work_directory / "limits.csv").open("w") as file:
        print("card,limit,available", file=file, flush=True)
        subprocess.run(["awk", f'BEGIN {{ for (i = 0; i < {experiment.row_count}; i++) print "{{" i "}}card,500000," i % 500000 }}'], stdout=file, check=True)
    experiment.time_operation("import", f"limits.csv --value-column available --limit-column limit --expect-count {experiment.row_count}")
    experiment.time_operation("export", "--output exported.csv")
    for path in experiment.cluster.work_directory.glob("*.csv"):
        path.unlink()


def measure_observe(experiment: Experiment) -> None:
    experiment.time_operation("chaos observe", "--duration 2s --keys 100000 --key-prefix other: --output histories")


def measure_faults(experiment: Experiment) -> None:
    cluster = experiment.cluster
    cluster.stop_servers()
    print(f"local, reopened: {cluster.start_servers('--enable-faults'):.2f}", flush=True)
    faults = {"clock": "--skew 0.001", "cut": "--peer-machine m2", "disk": "--drop-unsynced", "isolate": "", "lag": "--delay 1ms", "link": "--delay 1ms"}
    for name, flags in faults.items():
        experiment.time_operation(f"fault {name}", f"--machine m1 {flags}")
    for name in ("fault show", "fault heal"):
        experiment.time_operation(name)
    for name in ("fault pause", "fault resume"):
        experiment.time_operation(name, "--machine m1")
    node_directory = list_nodes(cluster, "m1")[0]["data_dir"]
    experiment.time_operation("fault kill", "--machine m1 --hold")
    measure_node_start(experiment, node_directory)
    experiment.run_program(f"fault heal --data-dir {cluster.data_directory}")
    wait_until("all nodes answer", lambda: len(list_nodes(cluster)) == cluster.shard_count * REPLICA_COUNT)


def measure_node_start(experiment: Experiment, node_directory: str) -> None:
    """Runs node 1, which the supervisor must hold, until /readyz succeeds."""
    cluster = experiment.cluster
    context = ssl.create_default_context(cafile=cluster.data_directory / "security" / "ca.pem") if experiment.uses_tls else None
    url = f"{'https' if context else 'http'}://127.0.0.1:{cluster.admin_ports[0]}/readyz"

    def check_readiness() -> bool:
        with contextlib.suppress(OSError), urllib.request.urlopen(url, context=context):
            return True
        return False

    command = [cluster.server_program, "node", "--config", str(cluster.data_directory / "cluster.toml"), "--id", "1", "--data-dir", node_directory]
    start_time = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until("node 1 is ready", check_readiness)
            print(f"node: {time.monotonic() - start_time:.2f}", flush=True)
        finally:
            process.terminate()


def measure_recover(experiment: Experiment) -> None:
    cluster = experiment.cluster
    node_count = len(list_nodes(cluster))
    cluster.replace_with_empty_nodes([node for machine in MACHINES[:3] for node in list_nodes(cluster, machine)])
    wait_until("all nodes answer", lambda: len(list_nodes(cluster)) >= node_count)
    for directory in cluster.work_directory.glob("wiped-*"):
        shutil.rmtree(directory)
    experiment.time_operation("recover --force")


def leave_learner(experiment: Experiment) -> None:
    """Lets member add time out, while the paused supervisor cannot start the new node."""
    supervisor = experiment.cluster.process
    assert supervisor is not None
    supervisor.send_signal(signal.SIGSTOP)
    try:
        is_complete = experiment.try_operation("member add --shard 2 m6 --timeout 1s")
        member_count = len(experiment.cluster.get_status()["shards"][2]["members"])
        if is_complete or member_count != REPLICA_COUNT + 1:
            raise RuntimeError(f"member add: expected a timeout and {REPLICA_COUNT + 1} members, actual {is_complete=} and {member_count=}")
    finally:
        supervisor.send_signal(signal.SIGCONT)


def measure_members(experiment: Experiment) -> None:
    experiment.time_operation("member replace", "--node 1 m6=127.0.0.1")
    experiment.time_operation("member add", "--shard 1 m6")
    experiment.time_operation("member remove", f"--node {REPLICA_COUNT + 1}")
    for name in ("member cancel", "member resume"):
        leave_learner(experiment)
        experiment.time_operation(name)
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
    experiment.cluster.stop_servers()
    experiment.time_program("chaos f3-machine", "--profile fast --output histories")
    experiment.time_program("check", "histories/f3-machine")
    experiment.time_program("demo", "")


GROUPS: dict[str, Callable[[Experiment], None]] = {
    "idle": measure_idle,
    "queries": measure_queries,
    "security": measure_security,
    "leaders": measure_leaders,
    "restart": measure_restart,
    "backup-load": measure_backup_under_load,
    "backup": measure_backup,
    "import": measure_import,
    "observe": measure_observe,
    "faults": measure_faults,
    "recover": measure_recover,
    "members": measure_members,
    "restore": measure_restore,
    "check": measure_check,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("groups", nargs="*", metavar="group", default=list(GROUPS), help="default: all")
    parser.add_argument("--keys", type=int, default=10_000_000)
    parser.add_argument("--rows", type=int, default=1_000_000, help="rows of the file of import")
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
        experiment = Experiment(cluster, arguments.keys, arguments.rows, arguments.load_seconds, arguments.backup_cpus)
        try:
            print(f"local: {cluster.start_servers():.2f}", flush=True)
            experiment.load_keys()
            for group in arguments.groups:
                GROUPS[group](experiment)
        finally:
            cluster.stop_servers()


if __name__ == "__main__":
    main()
